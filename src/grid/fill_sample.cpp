#include "grid/fill_sample.h"

#include <cmath>

namespace patchcensus {
namespace {

constexpr uint64_t small_map_cells = 1 << 18;
constexpr int64_t square_side = 64;

double share(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
}

// The start and the length of each square along a side. Those that would touch may be joined.
std::vector<std::pair<int64_t, int64_t>> stretches_of(int64_t side, int64_t across, bool joins) {
  if (side <= (joins ? across : 1) * square_side) return {{0, side}};
  across = std::min(across, divide_up(side, square_side));
  std::vector<std::pair<int64_t, int64_t>> stretches;
  stretches.reserve(across);
  for (int64_t i = 0; i < across; ++i) {
    stretches.emplace_back(i * (side - square_side) / (across - 1), square_side);
  }
  return stretches;
}

// The corners of a hull on one side, each as a row or column and a depth.
using Chain = std::vector<std::pair<int64_t, int64_t>>;

// Infinite where the line misses the hull.
double depth_at(const Chain& chain, int64_t line) {
  const auto next = std::ranges::lower_bound(chain, line, {}, &Chain::value_type::first);
  if (next != chain.end() && next->first == line) return static_cast<double>(next->second);
  if (next == chain.begin() || next == chain.end()) return INFINITY;
  const auto [from, depth] = *std::prev(next);
  return static_cast<double>(depth) + static_cast<double>((next->second - depth) * (line - from)) /
                                          static_cast<double>(next->first - from);
}

// By Andrew's monotone chain. `straight` is raised to the most fronts that lie within a cell of one
// edge.
Chain hull_of(const auto& fronts, uint64_t& straight) {
  Chain chain;
  for (const auto& [line, front] : fronts) {
    while (chain.size() >= 2) {
      const auto [a, b] = std::pair(chain[chain.size() - 2], chain.back());
      if ((b.second - a.second) * (line - a.first) < (front.depth - a.second) * (b.first - a.first))
        break;
      chain.pop_back();
    }
    chain.emplace_back(line, front.depth);
  }
  for (size_t i = 1; i < chain.size(); ++i) {
    const auto is_on_it = [&, a = chain[i - 1], b = chain[i]](const auto& each) {
      const auto& [line, front] = each;
      return front.follows_data && (front.depth - 1 - a.second) * (b.first - a.first) <
                                       (b.second - a.second) * (line - a.first);
    };
    straight = std::max<uint64_t>(straight, std::ranges::count_if(fronts, is_on_it));
  }
  return chain;
}

}  // namespace

Result<FillSample> FillSample::of(const CellSource& map, int across) {
  const bool is_small = map.info().rect().cell_count() <= small_map_cells;
  // If a read fails, single squares lose the least.
  for (bool joins = true;; joins = false) {
    const int64_t count = is_small && joins ? max_side_cells : across;
    FillSample sample;
    sample.shape_ = map.info().shape;
    const auto cols = stretches_of(sample.shape_.cols, count, joins);
    const auto rows = stretches_of(sample.shape_.rows, count, joins);
    sample.lattice_ = {std::ssize(cols), std::ssize(rows)};
    sample.shorter_side_ =
        std::min(std::ssize(cols) * cols[0].second, std::ssize(rows) * rows[0].second);
    for (const auto& [row, height] : rows) {
      for (const auto& [col, width] : cols) {
        TRY_ASSIGN(sample.squares_.emplace_back(), sample.read({col, row, width, height}, map));
      }
    }
    sample.has_every_cell_ = sample.squares_.size() == 1 && !sample.is_partial_;
    const bool has_joined = std::max(cols[0].second, rows[0].second) > square_side;
    if (!sample.is_partial_ || !has_joined) return sample;
  }
}

Result<FillSample::Square> FillSample::read(const Rect& rect, const CellSource& map) {
  Square square{rect, std::vector<Code>(rect.cell_count(), no_data)};
  if (map.is_gap(rect)) {
    has_no_data_ = has_empty_square_ = true;
    return square;
  }
  Cells cells;
  if (const auto outcome = map.read(rect, cells); !outcome) {
    if (outcome.error().problem == Problem::unavailable) return fail(outcome.error());
    is_partial_ = true;
    return square;
  }
  std::ranges::transform(std::span(cells.data(), square.codes.size()), square.codes.begin(),
                         [&](uint8_t byte) { return cells.palette[byte]; });
  bool is_empty = true;
  for (size_t byte = 0; const bool is_used : bytes_in_use(cells, rect)) {
    const Code code = cells.palette[byte++];
    if (is_used && code == no_data) has_no_data_ = true;
    if (!is_used || code == no_data) continue;
    seen_.insert(code);
    is_empty = false;
  }
  has_empty_square_ |= is_empty;
  return square;
}

// From each end of each line of squares, the edge is sought by halving.
Result<> FillSample::trace(Code code, const CellSource& map) {
  const auto is_blank = [&](const Square& square) {
    return std::ranges::all_of(square.codes, [&](Code at) { return at == code || at == no_data; });
  };
  for (int side = 0; side < 4; ++side) {
    const auto [steps, lines] = side < 2 ? lattice_ : Shape{lattice_.rows, lattice_.cols};
    for (int64_t line = 0; line < lines; ++line) {
      const auto at = [&, steps = steps, lines = lines](int64_t step) -> const Square& {
        const int64_t place = side % 2 == 0 ? step : steps - 1 - step;
        return squares_[side < 2 ? line * steps + place : place * lines + line];
      };
      int64_t step = 0;
      while (step < steps && is_blank(at(step))) ++step;
      if (step == 0 || step == steps) continue;
      Rect outer = at(step - 1).rect;
      Rect inner = at(step).rect;
      while (std::abs(inner.col - outer.col + inner.row - outer.row) > square_side / 2) {
        const Rect middle{(outer.col + inner.col) / 2, (outer.row + inner.row) / 2, outer.cols,
                          outer.rows};
        TRY_ASSIGN(const Square square, read(middle, map));
        (is_blank(square) ? outer : inner) = middle;
      }
      // The land begins in its inner half, and a square further in shows more of a slanting edge.
      (side < 2 ? inner.col : inner.row) += (side % 2 == 0 ? 1 : -1) * (square_side / 2 - 1);
      TRY_ASSIGN(Square square, read(intersect(inner, map.info().rect()), map));
      squares_.push_back(std::move(square));
    }
  }
  return {};
}

FillSample FillSample::within(const SpansIn& spans_in) const {
  FillSample part = *this;
  for (auto& [rect, codes] : part.squares_) {
    const auto all = std::exchange(codes, std::vector<Code>(codes.size(), no_data));
    for (const RowSpan& span : spans_in(rect)) {
      const int64_t first = (span.row - rect.row) * rect.cols + span.col - rect.col;
      std::copy_n(all.begin() + first, span.end_col - span.col, codes.begin() + first);
    }
  }
  return part;
}

FillSample::Fronts FillSample::fronts(int side, Code low, Code high) const {
  const bool is_of_rows = side < 2;
  const bool is_reversed = side % 2 == 1;
  Fronts found;
  for (const auto& [rect, codes] : squares_) {
    const int64_t steps = is_of_rows ? rect.cols : rect.rows;
    const int64_t start = is_of_rows ? rect.col : rect.row;
    const int64_t depth =
        is_reversed ? (is_of_rows ? shape_.cols : shape_.rows) - start - steps : start;
    for (int64_t line = 0; line < (is_of_rows ? rect.rows : rect.cols); ++line) {
      bool follows_data = false;
      for (int64_t step = 0; step < steps; ++step) {
        const int64_t place = is_reversed ? steps - 1 - step : step;
        const Code code = codes[is_of_rows ? line * rect.cols + place : place * rect.cols + line];
        if (code == no_data || (code >= low && code <= high)) {
          follows_data = code != no_data;
          continue;
        }
        const Front front{depth + step, code, follows_data};
        Front& first =
            found.emplace(line + (is_of_rows ? rect.row : rect.col), front).first->second;
        if (std::pair(front.depth, !follows_data) < std::pair(first.depth, !first.follows_data)) {
          first = front;
        }
        break;
      }
    }
  }
  return found;
}

std::map<Code, double> FillSample::shares_of_rim() const {
  std::map<Code, double> shares;
  double all = 0;
  for (int side = 0; side < 4; ++side) {
    for (const auto& [line, front] : fronts(side, no_data, no_data)) {
      ++shares[front.code];
      ++all;
    }
  }
  for (auto& [code, cells] : shares) cells /= all;
  return shares;
}

double FillSample::grain() const {
  uint64_t faces = 0;
  uint64_t edges = 0;
  for (const auto& [rect, codes] : squares_) {
    for (int64_t row = 1; row < rect.rows; ++row) {
      for (int64_t col = 1; col < rect.cols; ++col) {
        const Code* const cell = &codes[row * rect.cols + col];
        const auto [west, north, corner] =
            std::tuple(cell[-1], cell[-rect.cols], cell[-rect.cols - 1]);
        if (std::ranges::count(std::array{*cell, west, north, corner}, no_data) > 0) continue;
        faces += int{*cell != west} + int{*cell != north};
        // An edge that only enters the square is not counted, or a drawing would have many.
        edges += int{*cell != west && north == corner} + int{*cell != north && west == corner};
      }
    }
  }
  return edges < 32 ? INFINITY : share(faces, edges);
}

TileSearch FillSample::search_for_tiles() const {
  TileSearch search(shape_);
  for (const auto& [rect, codes] : squares_) search.add(rect, codes);
  return search;
}

Lie FillSample::lie_of(Code low, Code high) const {
  constexpr uint64_t least_straight_cells = 16;
  const auto is_it = [&](Code code) { return code >= low && code <= high; };
  Lie lie{.is_cropped = true};
  for (const auto& [code, of_rim] : shares_of_rim()) lie.of_rim += is_it(code) ? of_rim : 0;
  std::array<Fronts, 4> land;
  std::array<Chain, 4> hull;
  uint64_t straight = 0;
  uint64_t level = 0;
  for (int side = 0; side < 4; ++side) {
    land[side] = fronts(side, low, high);
    hull[side] = hull_of(land[side], straight);
    std::map<int64_t, uint64_t> at_depth;
    for (const auto& [line, front] : land[side]) {
      // A class's patches on the rim often end a few cells in.
      if (front.follows_data && front.depth >= 8) level = std::max(level, ++at_depth[front.depth]);
    }
    // A box is often rounded outwards by a cell, and a lattice misses where the land touches it.
    const int64_t slack = has_every_cell_ ? 2 : (side < 2 ? shape_.cols : shape_.rows) / 32;
    lie.is_cropped &= std::ranges::any_of(hull[side], [&](auto at) { return at.second < slack; });
    if (const Fronts rim = side < 2 ? fronts(side, no_data, no_data) : Fronts(); !rim.empty()) {
      lie.corners += int{is_it(rim.begin()->second.code)} + int{is_it(rim.rbegin()->second.code)};
    }
  }
  const auto depth_of_land = [&](int side, int64_t line) {
    const auto found = land[side].find(line);
    return found == land[side].end() ? INT64_MAX : found->second.depth;
  };
  uint64_t beyond = 0;
  uint64_t inland = 0;
  for (const auto& [rect, codes] : squares_) {
    std::vector<std::pair<int64_t, int64_t>> above_and_below;
    for (int64_t col = rect.col; col < rect.end_col(); ++col) {
      above_and_below.emplace_back(depth_of_land(2, col), depth_of_land(3, col));
    }
    const Code* cell = codes.data();
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      const std::pair ends(depth_of_land(0, row), depth_of_land(1, row));
      const std::pair hull_ends(depth_at(hull[0], row), depth_at(hull[1], row));
      for (int64_t col = rect.col; col < rect.end_col(); ++col, ++cell) {
        if (*cell == no_data) continue;
        const bool is_start =
            col > rect.col && row > rect.row && *cell != cell[-1] && *cell != cell[-rect.cols];
        ++(is_it(*cell) ? lie.cells : lie.other_cells);
        (is_it(*cell) ? lie.starts : lie.other_starts) += is_start ? 1 : 0;
        if (!is_it(*cell)) continue;
        const int64_t from_east = shape_.cols - 1 - col;
        const auto [above, below] = above_and_below[col - rect.col];
        beyond += static_cast<double>(col) < hull_ends.first ||
                  static_cast<double>(from_east) < hull_ends.second;
        inland += col > ends.first && from_east > ends.second && row > above &&
                  shape_.rows - 1 - row > below;
      }
    }
  }
  lie.of_cells = share(lie.cells, lie.cells + lie.other_cells);
  lie.beyond_hull = share(beyond, lie.cells + lie.other_cells);
  lie.inland = share(inland, lie.cells);
  // A class may line up with the rim, or with a straight edge of no-data, but then lies within the
  // hull.
  const auto of_side = [&](uint64_t cells) {
    const bool is_cut_off = beyond >= cells && (lie.inland <= 0.05 || lie.beyond_hull >= 0.02);
    return cells >= least_straight_cells && is_cut_off ? share(cells, shorter_side_) : 0;
  };
  lie.straight = of_side(straight);
  lie.level = of_side(level);
  return lie;
}

}  // namespace patchcensus
