#include "grid/fill_sample.h"

#include <cmath>
#include <map>
#include <utility>

#include "grid/disjoint_sets.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

constexpr uint64_t small_map_cells = 1 << 18;
constexpr int64_t square_side = 64;
constexpr uint64_t many_patches = 32;
constexpr size_t least_amounts = 30;  // A map of amounts, such as tree cover, has this many values.

// Stands for all values below 0 together.
constexpr Code negatives = -1;

// What the squares show of one value.
struct Traces {
  uint64_t cells = 0;
  uint64_t corners = 0;         // Of the raster.
  uint64_t edge_faces = 0;      // On the raster's edge.
  uint64_t no_data_faces = 0;   // Towards no-data.
  uint64_t land_faces = 0;      // Towards other values.
  uint64_t enclosed = 0;        // Patches that touch neither no-data nor the side of their square.
  uint64_t enclosed_4_way = 0;  // The same, if cells do not join at their corners.
  uint64_t cells_within_land = 0;  // In a row, from the first to the last cell that is not 0.

  void operator+=(const Traces& other) {
    cells += other.cells;
    corners += other.corners;
    edge_faces += other.edge_faces;
    no_data_faces += other.no_data_faces;
    land_faces += other.land_faces;
    enclosed += other.enclosed;
    enclosed_4_way += other.enclosed_4_way;
    cells_within_land += other.cells_within_land;
  }
};

int sides_at(int64_t col, int64_t row, const Rect& rect) {
  return int{col == rect.col} + int{col + 1 == rect.end_col()} + int{row == rect.row} +
         int{row + 1 == rect.end_row()};
}

void count_within_land(const Cells& square, const Palette& palette,
                       std::array<Traces, 256>& of_byte) {
  const auto is_land = [&](uint8_t byte) { return palette[byte] != 0 && palette[byte] != no_data; };
  const Rect& rect = square.rect();
  for (int64_t row = 0; row < rect.rows; ++row) {
    const uint8_t* end = square.data() + (row + 1) * rect.cols;
    const uint8_t* cell = std::find_if(end - rect.cols, end, is_land);
    while (end > cell && !is_land(end[-1])) --end;
    for (; cell < end; ++cell) ++of_byte[*cell].cells_within_land;
  }
}

// For each byte of one square of `map`.
std::array<Traces, 256> traces_in(const Cells& square, const Palette& palette, const Rect& map) {
  const Rect& rect = square.rect();
  const auto cols = static_cast<uint32_t>(rect.cols);
  const auto last = static_cast<uint32_t>(rect.cell_count());
  std::array<Traces, 256> of_byte{};
  // Cells are numbered from 1. The set of 0 holds the patches that are not enclosed.
  DisjointSets patches;
  patches.reset(last + 1);
  const uint8_t* const bytes = square.data() - 1;
  const auto join_if_alike = [&](uint32_t a, uint32_t b) {
    const bool are_alike = palette[bytes[a]] == palette[bytes[b]];
    if (are_alike) patches.unite(a, b);
    return are_alike;
  };
  const auto meet = [&](uint32_t a, uint32_t b) {
    if (join_if_alike(a, b)) return;
    const bool is_rim = palette[bytes[a]] == no_data || palette[bytes[b]] == no_data;
    for (const uint32_t cell : {a, b}) {
      ++(is_rim ? of_byte[bytes[cell]].no_data_faces : of_byte[bytes[cell]].land_faces);
      if (is_rim) patches.unite(0, cell);
    }
  };
  const auto count_patches = [&](uint64_t Traces::* count) {
    for (uint32_t cell = 1; cell <= last; ++cell) {
      if (patches.parent(cell) == cell) ++(of_byte[bytes[cell]].*count);
    }
  };
  uint32_t cell = 1;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    for (int64_t col = rect.col; col < rect.end_col(); ++col, ++cell) {
      Traces& own = of_byte[bytes[cell]];
      ++own.cells;
      if (col > rect.col) meet(cell - 1, cell);
      if (row > rect.row) meet(cell - cols, cell);
      if (sides_at(col, row, rect) == 0) continue;
      patches.unite(0, cell);
      own.edge_faces += sides_at(col, row, map);
      own.corners += sides_at(col, row, map) == 2 && map.cols > 1 && map.rows > 1 ? 1 : 0;
    }
  }
  count_patches(&Traces::enclosed_4_way);
  for (cell = cols + 1; cell <= last; ++cell) {
    if ((cell - 1) % cols == 0) continue;
    join_if_alike(cell - cols - 1, cell);
    join_if_alike(cell - cols, cell - 1);
  }
  count_patches(&Traces::enclosed);
  count_within_land(square, palette, of_byte);
  return of_byte;
}

// Whether there are other classes, and their numbers end well before 255.
bool leave_255_apart(std::set<Code> values) {
  values.erase(UINT8_MAX);
  return values.size() >= 2 && values.size() < 2 * least_amounts && *values.begin() >= 0 &&
         *values.rbegin() <= 230;
}

class Evidence {
 public:
  void add(const Cells& square, const Palette& palette, const Rect& map) {
    const auto of_byte = traces_in(square, palette, map);
    for (size_t byte = 0; byte < of_byte.size(); ++byte) {
      if (of_byte[byte].cells == 0) continue;
      (palette[byte] == no_data ? of_no_data_ : of_value_[palette[byte]]) += of_byte[byte];
    }
  }

  // Whether more squares are needed to tell what this value is.
  [[nodiscard]] bool is_in_doubt(Code code) const {
    constexpr uint64_t enough_patches = 8;
    const Traces& own = of_value_.at(code);
    return (share_of_rim(own) > 0 || stands_apart(code)) &&
           (own.enclosed < enough_patches || has_only_holes(own));
  }

  [[nodiscard]] bool holds_most_corners(Code code) const { return of_value_.at(code).corners >= 3; }

  // A 0 that leaves a corner to other values is often a sea.
  [[nodiscard]] bool surrounds(Code code) const {
    const Traces& own = of_value_.at(code);
    if (code == 0) return own.corners >= 4 && share_of_rim(own) > 0.6;
    return share_of_rim(own) > (own.corners >= 3 ? 0.5 : 0.9);
  }

  [[nodiscard]] bool lies_as_padding(Code code) const {
    constexpr uint64_t least_land_cells = 32;
    const Traces& own = of_value_.at(code);
    const Traces all = total();
    if (of_value_.size() < 2 || all.cells - own.cells < least_land_cells) return false;
    if (of_value_.size() == 2) return is_round_a_plot_of_one_class(code);
    // A 0 in which the other classes are scattered, and seldom meet, is the rest of the land.
    const uint64_t faces_between_others = (all.land_faces - 2 * own.land_faces) / 2;
    if (code == 0 && faces_between_others <= std::min(own.land_faces / 8, 2 * all.enclosed))
      return false;
    // Exports give clouds and lakes the value of their padding.
    if (surrounds(code) && (is_rarely_a_class(code) || (code == 0 && is_zero_scarce_within_land())))
      return true;
    const double share = share_of_rim(own);
    // Among very many values, some lie on the rim alone by chance.
    const bool is_sliver =
        own.enclosed == 0 && own.cells > 1 && of_value_.size() < 2 * least_amounts;
    const bool is_nick = is_sliver && own.corners > 0 && all.enclosed >= many_patches;
    // A class with this share of the rim would have had a few patches inland.
    const bool is_no_chance =
        (share >= 1.0 / 16 || is_sliver) && share * static_cast<double>(all.enclosed) >= 4;
    return has_only_holes(own) && (share > 0.5 || own.corners >= 4 || is_nick || is_no_chance);
  }

  // A class is mixed with the others, so it reaches the rim, and has about as many patches.
  [[nodiscard]] bool is_stray(Code code) const {
    if (!stands_apart(code)) return false;
    const Traces& own = of_value_.at(code);
    const uint64_t of_others = total().enclosed_4_way - own.enclosed_4_way;
    const bool has_few_patches = 8 * own.enclosed_4_way * (of_value_.size() - 1) < of_others;
    return of_others >= many_patches &&
           (share_of_rim(own) == 0 || (has_few_patches && 8 * own.land_faces < total().land_faces));
  }

 private:
  [[nodiscard]] bool stands_apart(Code code) const {
    std::set<Code> values;
    for (const auto& [value, traces] : of_value_) values.insert(value);
    return code == UINT8_MAX && leave_255_apart(values);
  }

  // A class that holds nearly all of the rim would hold much of the rest too.
  [[nodiscard]] bool is_zero_scarce_within_land() const {
    return of_value_.size() < least_amounts &&
           3 * of_value_.at(0).cells_within_land < total().cells_within_land;
  }

  // Classes that begin at 0 go on with 1 or 2.
  [[nodiscard]] bool is_rarely_a_class(Code code) const {
    if (code != 0) return code >= 254 || code <= -99;
    const auto next = of_value_.upper_bound(0);
    return of_value_.begin()->first == 0 && of_value_.size() < least_amounts && next->first > 2 &&
           next->first <= UINT8_MAX;
  }

  [[nodiscard]] Traces total() const {
    Traces all;
    for (const auto& [code, traces] : of_value_) all += traces;
    return all;
  }

  // A map of two values is mostly a mask, such as forest and not forest. But masks have their own
  // usual values, and the land of a clipped plot reaches the raster's edge.
  [[nodiscard]] bool is_round_a_plot_of_one_class(Code code) const {
    const Traces& own = of_value_.at(code);
    const auto& [other, land] =
        of_value_.begin()->first == code ? *of_value_.rbegin() : *of_value_.begin();
    const bool is_mask = other == 1 || other == 100 || is_usual_fill(other);
    return !is_mask && own.corners >= 2 && land.edge_faces > 0 &&
           own.enclosed + land.enclosed == 0 && share_of_rim(own) > 0.5;
  }

  // Where no-data surrounds the map, as after a warp, the rim runs along that.
  [[nodiscard]] double share_of_rim(const Traces& own) const {
    const Traces all = total();
    const auto rim_faces = [&](const Traces& traces) {
      return traces.edge_faces +
             (of_no_data_.edge_faces > all.edge_faces ? traces.no_data_faces : 0);
    };
    return static_cast<double>(rim_faces(own)) / std::max(1.0, static_cast<double>(rim_faces(all)));
  }

  // A clipped shape may have holes, but far fewer than its average class has patches. A few more
  // are bays that are open only at a corner. Many such are a class that covers half of the map.
  [[nodiscard]] bool has_only_holes(const Traces& own) const {
    const uint64_t of_others = total().enclosed - own.enclosed;
    const uint64_t of_average_class = of_others / std::max<size_t>(1, of_value_.size() - 1);
    const uint64_t most = of_average_class / 20 + (own.corners >= 3 && of_others >= 8 ? 1 : 0);
    return own.enclosed <= most && own.enclosed_4_way <= 2 * most + own.corners;
  }

  std::map<Code, Traces> of_value_;
  Traces of_no_data_;
};

class Sampler {
 public:
  explicit Sampler(const CellSource& map) : map_(map), whole_(map.info().rect()) {}

  [[nodiscard]] Result<FillSample> run(bool is_0_named) {
    const bool is_small = whole_.cell_count() <= small_map_cells;
    if (is_small) TRY(read(whole_));
    const bool needs_squares = !is_small || failed_reads_ > 0;
    if (needs_squares) TRY(read_round_the_rim());
    if (std::ranges::any_of(seen_, is_usual_fill)) {
      weigh();
      if (needs_squares) TRY(read_inland());
    }
    FillSample sample = verdict();
    if (!seen_.contains(0) || !each_.holds_most_corners(0)) return sample;
    if (!sample.round_the_rim.contains(0) && seen_.size() > 2) {
      TRY_ASSIGN(const bool is_padded, are_corners_blank_by_design());
      if (is_padded) sample.round_the_rim.insert(0);
    }
    if (is_0_named && sample.round_the_rim.contains(0)) {
      TRY_ASSIGN(sample.is_0_round_a_crop, does_land_reach_every_side());
    }
    return sample;
  }

 private:
  // Whether it holds nothing but 0 and no-data. This is no part of the evidence.
  Result<bool> is_blank(const Rect& rect) const {
    Sampler apart(map_);
    TRY(apart.read(rect));
    return apart.failed_reads_ == 0 && apart.seen_.size() == apart.seen_.count(0);
  }

  // Where 0 is a class too, as in tree cover, it has patches inland. But a square of nothing else
  // is then as likely in the middle of a sound map as in a corner.
  Result<bool> are_corners_blank_by_design() const {
    constexpr int across = 5;
    const int64_t side = std::min({square_side, whole_.cols / 10, whole_.rows / 10});
    if (side < 4) return false;
    const auto count_blank = [&](int count, double first, double step) -> Result<int> {
      int blank = 0;
      for (int i = 0; i < count * count; ++i) {
        const auto place = [&](int n, int64_t cells) {
          return std::llrint((first + n * step) * static_cast<double>(cells - side));
        };
        TRY_ASSIGN(const bool is_so, is_blank({place(i % count, whole_.cols),
                                               place(i / count, whole_.rows), side, side}));
        blank += is_so ? 1 : 0;
      }
      return blank;
    };
    TRY_ASSIGN(const int corners, count_blank(2, 0, 1));
    if (corners < 3) return false;
    TRY_ASSIGN(const int inland, count_blank(across, 0.25, 0.125));
    return std::pow((inland + 1.0) / (across * across + 2), corners) < 0.01;
  }

  Result<bool> does_land_reach_every_side() const {
    constexpr int64_t depth = 2;  // A box is often rounded outwards by a cell.
    const auto [col, row, cols, rows] = whole_;
    for (const Rect& side : {Rect{col, row, cols, depth}, Rect{col, rows - depth, cols, depth},
                             Rect{col, row, depth, rows}, Rect{cols - depth, row, depth, rows}}) {
      bool is_all_blank = true;
      for (const Rect& part : tiles_of(intersect(side, whole_), {4096, 4096})) {
        TRY_ASSIGN(is_all_blank, is_blank(part));
        if (!is_all_blank) break;
      }
      if (is_all_blank) return false;
    }
    return true;
  }

  // Returns how many values the rectangle holds, or 1 if it cannot be read.
  Result<size_t> read(const Rect& rect) {
    if (map_.is_gap(rect)) {
      unweighed_.emplace_back().reset(rect);
      unweighed_.back().palette.fill(no_data);
      return 0;
    }
    Cells& cells = unweighed_.emplace_back();
    if (const auto outcome = map_.read(rect, cells); !outcome) {
      if (outcome.error().problem == Problem::unavailable) return fail(outcome.error());
      unweighed_.pop_back();
      ++failed_reads_;
      return 1;
    }
    const auto is_used = bytes_in_use(cells, rect);
    std::set<Code> codes;
    for (size_t byte = 0; byte < is_used.size(); ++byte) {
      if (is_used[byte] && cells.palette[byte] != no_data) codes.insert(cells.palette[byte]);
    }
    seen_.insert(codes.begin(), codes.end());
    return codes.size();
  }

  // `x` and `y` run from 0 to 1 across the map.
  Result<size_t> read_square(double x, double y) {
    const Shape side{std::min(square_side, whole_.cols), std::min(square_side, whole_.rows)};
    return read({static_cast<int64_t>(x * static_cast<double>(whole_.cols - side.cols)),
                 static_cast<int64_t>(y * static_cast<double>(whole_.rows - side.rows)), side.cols,
                 side.rows});
  }

  // The corners, the middles of the sides and the centre.
  Result<> read_round_the_rim() {
    for (const double y : {0.0, 0.5, 1.0}) {
      for (const double x : {0.0, 0.5, 1.0}) TRY(read_first_data_from(x, y));
    }
    return {};
  }

  // Where the rim is no-data, this goes towards the centre, to a square in which the data begins.
  Result<> read_first_data_from(double x, double y) {
    constexpr int most_steps = 6;
    const auto has_data = [&](double way) {
      return read_square(x + way * (0.5 - x), y + way * (0.5 - y)).map([](size_t values) {
        return values > 0;
      });
    };
    TRY_ASSIGN(const bool is_at_the_rim, has_data(0));
    if (is_at_the_rim || (x == 0.5 && y == 0.5)) return {};
    double outer = 0;
    double inner = 1;
    for (int step = 0; step < most_steps; ++step) {
      const double way = (outer + inner) / 2;
      TRY_ASSIGN(const bool is_inside, has_data(way));
      (is_inside ? inner : outer) = way;
    }
    return {};
  }

  // The squares follow a sequence that spreads any number of points evenly (Roberts's R2).
  Result<> read_inland() {
    constexpr int most_squares = 200;
    constexpr int enough_mixed_squares = 24;
    constexpr int most_failed_reads = 24;
    const auto is_in_doubt = [&](Code code) {
      return is_usual_fill(code) && each_.is_in_doubt(code);
    };
    for (int square = 1, mixed = 0;
         square <= most_squares && mixed < enough_mixed_squares &&
         failed_reads_ < most_failed_reads && std::ranges::any_of(seen_, is_in_doubt);
         ++square) {
      TRY_ASSIGN(const size_t values, read_square(std::fmod(0.5 + 0.7548776662 * square, 1),
                                                  std::fmod(0.5 + 0.5698402910 * square, 1)));
      mixed += values > 1 ? 1 : 0;
      weigh();
    }
    return {};
  }

  void weigh() {
    for (const Cells& square : std::exchange(unweighed_, {})) {
      each_.add(square, square.palette, whole_);
      if (*seen_.begin() >= 0) continue;
      Palette joined = square.palette;
      for (Code& code : joined) code = std::max(code, negatives);
      with_negatives_joined_.add(square, joined, whole_);
    }
  }

  [[nodiscard]] FillSample verdict() const {
    FillSample sample{.seen = seen_, .is_partial = failed_reads_ > 0};
    sample.is_255_stray =
        seen_.contains(UINT8_MAX) ? each_.is_stray(UINT8_MAX) : leave_255_apart(seen_);
    for (const Code code : seen_) {
      if (is_usual_fill(code) && each_.lies_as_padding(code)) sample.round_the_rim.insert(code);
      if (is_usual_fill(code) && each_.surrounds(code)) sample.surrounding.insert(code);
    }
    sample.has_negative_border = std::distance(seen_.begin(), seen_.lower_bound(0)) > 1 &&
                                 with_negatives_joined_.lies_as_padding(negatives);
    return sample;
  }

  const CellSource& map_;
  const Rect whole_;
  std::set<Code> seen_;
  int failed_reads_ = 0;
  std::vector<Cells> unweighed_;  // Most maps hold no usual fill, and are never weighed.
  Evidence each_;
  Evidence with_negatives_joined_;
};

}  // namespace

// 48 is CORINE's, and 250 is NLCD's.
bool is_usual_fill(Code code) {
  constexpr std::array usual{48, 99, 127, 128, 250, 254, 255, 256, 999, 9'999, 32'767, 65'535};
  return code <= 0 || std::ranges::count(usual, code) > 0;
}

bool FillSample::holds_percentages() const {
  constexpr int64_t least_percentages = 30;
  const auto is_percentage = [](Code code) { return code >= 0 && code <= 100; };
  return std::ranges::count_if(seen, is_percentage) >= least_percentages &&
         std::ranges::all_of(seen, [&](Code code) {
           return is_percentage(code) || code == min_code || (code > 0 && is_usual_fill(code));
         });
}

Result<FillSample> sample_for_fill(const CellSource& map, const Legend& chosen) {
  const auto names_0 = [](const Legend& legend) {
    return legend.contains(0) && names_a_class(legend.at(0).name);
  };
  return Sampler(map).run(names_0(chosen) || names_0(map.info().legend));
}

}  // namespace patchcensus
