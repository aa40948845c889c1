#include "grid/fill_sample.h"

#include <cmath>
#include <cstring>
#include <utility>

#include "grid/fill_standing.h"

namespace patchcensus {
namespace {

constexpr uint64_t small_map_cells = 1 << 18;
constexpr int64_t square_side = 64;

// Stands for all values below 0 together.
constexpr Code negatives = -1;

// Up to `most` of those on the map's edge, and as many of the others. Both are evenly spread.
std::vector<Rect> some_of_each_kind(const std::vector<Rect>& rects, const Rect& map, size_t most) {
  std::array<std::vector<Rect>, 2> kinds;
  for (const Rect& rect : rects) kinds[map.contains(grown(rect, 1)) ? 1 : 0].push_back(rect);
  std::vector<Rect> chosen;
  for (const auto& kind : kinds) {
    const size_t count = std::min(most, kind.size());
    for (size_t i = 0; i < count; ++i) chosen.push_back(kind[i * kind.size() / count]);
  }
  return chosen;
}

bool holds(const Cells& cells, const Rect& part, int byte) {
  for (int64_t row = part.row; row < part.end_row(); ++row) {
    if (std::memchr(cells.at(part.col, row), byte, part.cols) != nullptr) return true;
  }
  return false;
}

// Those that are no gaps. Of a vast area, only those in some evenly spaced rows and columns.
std::vector<Rect> chunks_across(const Rect& area, const CellSource& map) {
  constexpr int64_t most_across = 256;
  const Shape step = map.chunk_shape();
  const auto starts = [](int64_t first, int64_t last) {
    std::set<int64_t> chosen;
    for (int64_t i = 0; i <= most_across; ++i)
      chosen.insert(first + i * (last - first) / most_across);
    return chosen;
  };
  const auto cols = starts(area.col / step.cols, (area.end_col() - 1) / step.cols);
  std::vector<Rect> chunks;
  for (const int64_t row : starts(area.row / step.rows, (area.end_row() - 1) / step.rows)) {
    for (const int64_t col : cols) {
      const Rect chunk = intersect(area, {col * step.cols, row * step.rows, step.cols, step.rows});
      if (!map.is_gap(chunk)) chunks.push_back(chunk);
    }
  }
  return chunks;
}

// The squares of `area` that hold each of the values.
Result<std::map<Code, std::vector<Rect>>> squares_with(const std::set<Code>& codes,
                                                       const CellSource& map, const Rect& area) {
  constexpr size_t most_chunks = 128;
  std::map<Code, std::vector<Rect>> found;
  Cells cells;
  for (const Rect& chunk :
       some_of_each_kind(chunks_across(area, map), map.info().rect(), most_chunks)) {
    if (const auto outcome = map.read(chunk, cells); !outcome) {
      if (outcome.error().problem == Problem::unavailable) return fail(outcome.error());
      continue;
    }
    for (int byte = 0; byte <= UINT8_MAX; ++byte) {
      if (!codes.contains(cells.palette[byte]) || !holds(cells, chunk, byte)) continue;
      for (const Rect& part : tiles_of(chunk, {square_side, square_side})) {
        if (!holds(cells, part, byte)) continue;
        found[cells.palette[byte]].push_back(
            intersect(tile_at(part.col, part.row, {square_side, square_side}), map.info().rect()));
      }
    }
  }
  for (auto& [code, squares] : found) {
    std::ranges::sort(squares, {}, [](const Rect& each) { return std::pair(each.row, each.col); });
    squares.erase(std::unique(squares.begin(), squares.end()), squares.end());
  }
  return found;
}

}  // namespace

bool FillSample::has_every_cell() const {
  return whole_.cell_count() <= small_map_cells && !is_partial();
}

// A large map is read at the corners, the middles of the sides and the centre.
Result<> FillSample::read_first() {
  if (whole_.cell_count() <= small_map_cells) TRY(read(whole_));
  if (has_every_cell()) return {};
  for (const double y : {0.0, 0.5, 1.0}) {
    for (const double x : {0.0, 0.5, 1.0}) TRY(read_first_data_from(x, y));
  }
  return {};
}

Result<> FillSample::study(const IsSuspect& is_suspect) {
  for (const Code code : seen_) {
    if (in_corners_.count(code) < 2 || !is_suspect(code, true)) continue;
    for (int side = 0; side < 4 && !margins_.contains(code); ++side) {
      TRY_ASSIGN(const bool is_so, is_margin(code, side < 2, side % 2 == 1));
      if (is_so) margins_.insert(code);
    }
  }
  const auto is_one = [&](Code code) { return is_suspect(code, in_corners_.count(code) >= 3); };
  if (std::ranges::none_of(seen_, is_one)) return {};
  weigh();
  if (!has_every_cell()) TRY(read_inland(is_suspect));
  for (const Code code : seen_) {
    if (in_corners_.count(code) < 3 || !is_one(code)) continue;
    const Lie lie = each_.lie_of(code);
    if ((!lie.pads || lie.is_matrix) && seen_.size() > 2 && is_suspect(code, false)) {
      TRY_ASSIGN(const bool is_padded, are_corners_blank_by_design(code));
      if (is_padded) with_blank_corners_.insert(code);
    }
    if (!lie_of(code).pads && !lie.surrounds) continue;
    TRY_ASSIGN(const bool is_cropped, does_land_reach_every_side(code));
    if (is_cropped) round_a_crop_.insert(code);
  }
  return {};
}

Result<> FillSample::seek(std::set<Code> codes, const Rect& area) {
  constexpr size_t most_squares = 16;
  if (codes.empty() || has_every_cell()) return {};
  weigh();
  std::erase_if(codes, [&](Code code) { return each_.lies_inland(code); });
  if (codes.empty()) return {};
  if (seen_.size() >= 2) {  // Or else the squares have missed the land itself.
    std::ranges::set_difference(codes, seen_, std::inserter(missed_, missed_.end()));
  }
  TRY_ASSIGN(const auto found, squares_with(codes, *map_, area));
  for (const auto& [code, squares] : found) {
    for (const Rect& square : some_of_each_kind(squares, whole_, most_squares)) {
      const bool is_corner = (square.col == 0 || square.end_col() == whole_.cols) &&
                             (square.row == 0 || square.end_row() == whole_.rows);
      if (!is_corner) TRY(read(square));  // Those have been counted.
    }
  }
  weigh();
  return {};
}

Result<bool> FillSample::is_map_empty() const {
  if (!seen_.empty() || has_every_cell()) return seen_.empty();
  for (const Rect& chunk : tiles_of(whole_, map_->chunk_shape())) {
    if (map_->uniform_code(chunk) == no_data) continue;
    TRY_ASSIGN(const bool is_empty, is_blank(chunk, no_data));
    if (!is_empty) return false;
  }
  return true;
}

Lie FillSample::lie_of(Code code) const {
  Lie lie = each_.lie_of(code);
  if (with_blank_corners_.contains(code)) {
    lie.keeps_to_the_rim = lie.pads = true;
    lie.is_matrix = false;
  }
  lie.is_round_a_crop = round_a_crop_.contains(code);
  lie.is_a_margin = margins_.contains(code);
  lie.is_stray |= missed_.contains(code);
  return lie;
}

bool FillSample::has_negative_border() const {
  return std::distance(seen_.begin(), seen_.lower_bound(0)) > 1 &&
         with_negatives_joined_.lie_of(negatives).keeps_to_the_rim;
}

// Whether it holds nothing but that value and no-data. This is no part of the evidence.
Result<bool> FillSample::is_blank(const Rect& rect, Code code) const {
  FillSample apart(*map_);
  TRY(apart.read(rect));
  return !apart.is_partial() && apart.seen_.size() == apart.seen_.count(code);
}

// Where it is a class too, as 0 is in tree cover, it has patches inland. But a square of nothing
// else is then as likely in the middle of a sound map as in a corner.
Result<bool> FillSample::are_corners_blank_by_design(Code code) const {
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
                                             place(i / count, whole_.rows), side, side},
                                            code));
      blank += is_so ? 1 : 0;
    }
    return blank;
  };
  TRY_ASSIGN(const int corners, count_blank(2, 0, 1));
  if (corners < 3) return false;
  TRY_ASSIGN(const int inland, count_blank(across, 0.25, 0.125));
  return std::pow((inland + 1.0) / (across * across + 2), corners) < 0.01;
}

Result<bool> FillSample::does_land_reach_every_side(Code code) const {
  constexpr int64_t depth = 2;  // A box is often rounded outwards by a cell.
  const auto [col, row, cols, rows] = whole_;
  for (const Rect& side : {Rect{col, row, cols, depth}, Rect{col, rows - depth, cols, depth},
                           Rect{col, row, depth, rows}, Rect{cols - depth, row, depth, rows}}) {
    bool is_all_blank = true;
    for (const Rect& part : tiles_of(intersect(side, whole_), {4096, 4096})) {
      TRY_ASSIGN(is_all_blank, is_blank(part, code));
      if (!is_all_blank) break;
    }
    if (is_all_blank) return false;
  }
  return true;
}

// Whether the value fills the middle of that side up to a line, behind which is mixed land without
// it. No coast is so straight. The line is sought by halving, since a margin may have any width.
Result<bool> FillSample::is_margin(Code code, bool is_of_rows, bool is_last) const {
  const int64_t along = is_of_rows ? whole_.cols : whole_.rows;
  const int64_t across = is_of_rows ? whole_.rows : whole_.cols;
  const int64_t length = std::min(along / 2, 4 * square_side);
  if (std::min(length, across) < square_side / 2) return false;
  const auto strip = [&](int64_t depth, int64_t width) {
    const int64_t first = is_last ? across - depth - width : depth;
    const int64_t start = (along - length) / 2;
    return is_of_rows ? Rect{start, first, length, width} : Rect{first, start, width, length};
  };
  TRY_ASSIGN(const bool fills_the_side, is_blank(strip(0, 1), code));
  if (!fills_the_side) return false;
  int64_t blank = 0;
  int64_t land = across;
  while (land - blank > 1) {
    const int64_t middle = (blank + land) / 2;
    TRY_ASSIGN(const bool is_so, is_blank(strip(middle, 1), code));
    (is_so ? blank : land) = middle;
  }
  const int64_t width = std::min((across - land) / 3, 4 * square_side);
  if (width == 0) return false;
  FillSample before(*map_);
  FillSample behind(*map_);
  TRY(before.read(strip(blank, 1)));
  TRY(behind.read(strip(land, width)));
  if (!before.seen_.contains(code) || behind.seen_.contains(code)) return false;
  behind.weigh();
  const auto has_a_patch = [&](Code each) { return behind.each_.lies_inland(each); };
  return std::ranges::count_if(behind.seen_, has_a_patch) >= 2;
}

// Returns how many values the rectangle holds, or 1 if it cannot be read.
Result<size_t> FillSample::read(const Rect& rect) {
  if (map_->is_gap(rect)) {
    unweighed_.emplace_back().reset(rect);
    unweighed_.back().palette.fill(no_data);
    return 0;
  }
  Cells& cells = unweighed_.emplace_back();
  if (const auto outcome = map_->read(rect, cells); !outcome) {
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
  for (const int64_t row : {int64_t{0}, whole_.rows - 1}) {
    for (const int64_t col : {int64_t{0}, whole_.cols - 1}) {
      if (rect.contains({col, row, 1, 1}) && whole_.cols > 1 && whole_.rows > 1) {
        in_corners_.insert(cells.code_at(col, row));
      }
    }
  }
  seen_.insert(codes.begin(), codes.end());
  return codes.size();
}

// `x` and `y` run from 0 to 1 across the map.
Result<size_t> FillSample::read_square(double x, double y) {
  const Shape side{std::min(square_side, whole_.cols), std::min(square_side, whole_.rows)};
  const Rect square{static_cast<int64_t>(x * static_cast<double>(whole_.cols - side.cols)),
                    static_cast<int64_t>(y * static_cast<double>(whole_.rows - side.rows)),
                    side.cols, side.rows};
  // In a narrow map, squares coincide. Their corners must not count twice.
  const std::pair place(square.col, square.row);
  if (!values_in_square_.contains(place)) {
    TRY_ASSIGN(const size_t values, read(square));
    values_in_square_[place] = values;
  }
  return values_in_square_[place];
}

// Where the rim is no-data, this goes towards the centre, to a square in which the data begins.
Result<> FillSample::read_first_data_from(double x, double y) {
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
Result<> FillSample::read_inland(const IsSuspect& is_suspect) {
  constexpr int most_squares = 200;
  constexpr int enough_mixed_squares = 24;
  constexpr int most_failed_reads = 24;
  const auto is_in_doubt = [&](Code code) {
    return each_.is_in_doubt(code, is_round_limit(code)) &&
           is_suspect(code, in_corners_.count(code) >= 3);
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

void FillSample::weigh() {
  for (const Cells& square : std::exchange(unweighed_, {})) {
    each_.add(square, square.palette, whole_);
    if (seen_.empty() || *seen_.begin() >= 0) continue;
    Palette joined = square.palette;
    for (Code& code : joined) code = std::max(code, negatives);
    with_negatives_joined_.add(square, joined, whole_);
  }
}

}  // namespace patchcensus
