#include "regions/discs.h"

#include <numbers>

namespace patchcensus {
namespace {

// A point that is farther out than this has no cells, whatever its radius.
constexpr double farthest_cells = 4.0 * max_side_cells;

double offset_of(int64_t col, const Disc& disc) {
  return static_cast<double>(col) + 0.5 - disc.centre.x;
}

Ruler::Rows rows_to_centre(int64_t row, const Disc& disc, const Ruler& ruler) {
  return ruler.between(static_cast<double>(row) + 0.5, disc.centre.y);
}

bool is_within(const Ruler::Rows& rows, double cols, double squared, const Ruler& ruler) {
  return std::abs(cols) <= ruler.half_a_turn() &&
         rows.across + rows.scale * ruler.along(cols) <= squared;
}

// From the first column that lies within the disc to one past the last. `most` bounds the search.
std::pair<int64_t, int64_t> columns_of(const Disc& disc, const Ruler::Rows& rows, int64_t most,
                                       const Ruler& ruler) {
  const double squared = ruler.squared_of(disc.radius_m);
  const auto middle = static_cast<int64_t>(std::ceil(disc.centre.x - 0.5));
  const auto count_from = [&](int64_t first, int64_t step) {
    int64_t low = 0;
    for (int64_t high = most; low < high;) {
      const int64_t next = (low + high) / 2;
      if (is_within(rows, offset_of(first + step * next, disc), squared, ruler)) {
        low = next + 1;
      } else {
        high = next;
      }
    }
    return low;
  };
  return {middle - count_from(middle - 1, -1), middle + count_from(middle, 1)};
}

std::pair<int64_t, int64_t> columns_in_row(const Disc& disc, int64_t row, const Ruler& ruler) {
  return columns_of(disc, rows_to_centre(row, disc, ruler), disc.box.cols, ruler);
}

}  // namespace

Result<std::vector<Region>> discs_round(const std::vector<Region>& points,
                                        const std::vector<Radius>& radii, const MapInfo& map) {
  if (!map.cell.gives_metres()) {
    return fail(Problem::bad_input,
                "This map's cells cannot be measured, so it has no --radii; use polygons.");
  }
  if (points.size() * radii.size() > max_regions) {
    return fail(Problem::bad_input,
                "{} points at {} radii are too many, as a job may have {} regions; split them.",
                points.size(), radii.size(), max_regions);
  }
  std::vector<Region> discs;
  discs.reserve(points.size() * radii.size());
  for (const Region& point : points) {
    for (const auto& [text, metres] : radii) {
      discs.push_back({.name = point.name + ' ' + text, .disc = Disc{point.disc->centre, metres}});
    }
  }
  return discs;
}

Disc placed(Disc disc, const MapInfo& map, const Ruler& ruler) {
  auto [x, y] = transformed(inverse_of(map.transform), disc.centre.x, disc.centre.y);
  if (!(std::abs(x) < farthest_cells && std::abs(y) < farthest_cells))
    return {.radius_m = disc.radius_m};
  if (map.ground) {  // Its longitude may be written for another turn than the map's.
    const double turn = 2 * ruler.half_a_turn();
    x -= turn * std::round((x - static_cast<double>(map.shape.cols) / 2) / turn);
  }
  disc.centre = {x, y};
  disc.turn_cols = map.wraps ? map.shape.cols : 0;
  const int64_t rows = ruler.reach({0, 0, 1, 1}, ruler.squared_of(disc.radius_m)).rows / 2 + 1;
  const int64_t top = static_cast<int64_t>(std::floor(y)) - rows;
  // No row is wider than it would be if it had the shortest cells and ran through the centre.
  const double least_scale = std::min(rows_to_centre(top, disc, ruler).scale,
                                      rows_to_centre(top + 2 * rows, disc, ruler).scale);
  const auto [col, end_col] = columns_of(disc, {0, least_scale}, max_side_cells, ruler);
  disc.box = {col, top, end_col - col, 2 * rows + 1};
  return disc;
}

std::vector<int64_t> shifts_of(const Disc& disc) {
  if (disc.turn_cols == 0) return {0};
  return {-disc.turn_cols, 0, disc.turn_cols};
}

void add_spans_of(const Disc& disc, const Ruler& ruler, const Rect& rect,
                  std::vector<RowSpan>& spans) {
  const std::vector<int64_t> shifts = shifts_of(disc);
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const auto [col, end_col] = columns_in_row(disc, row, ruler);
    for (const int64_t shift : shifts) {
      const Rect span = intersect({col + shift, row, end_col - col, 1}, rect);
      if (span.empty()) continue;
      spans.push_back({static_cast<int32_t>(row), static_cast<int32_t>(span.col),
                       static_cast<int32_t>(span.end_col())});
    }
  }
}

bool holds(const Disc& disc, const Ruler& ruler, int64_t col, int64_t row) {
  const Ruler::Rows rows = rows_to_centre(row, disc, ruler);
  return !disc.box.empty() && std::ranges::any_of(shifts_of(disc), [&](int64_t shift) {
    return is_within(rows, offset_of(col - shift, disc), ruler.squared_of(disc.radius_m), ruler);
  });
}

double share_off_the_map(const Disc& disc, const MapInfo& map, const Ruler& ruler) {
  if (disc.box.empty() || map.rect().contains(disc.box)) return 0;
  constexpr int64_t samples = 64;
  const int64_t step = divide_up(disc.box.rows, samples);
  double all = 0;
  double on_the_map = 0;
  for (int64_t row = disc.box.row + step / 2; row < disc.box.end_row(); row += step) {
    const auto [col, end_col] = columns_in_row(disc, row, ruler);
    const Rect span{map.wraps ? 0 : col, row, end_col - col, 1};
    all += static_cast<double>(span.cols);
    on_the_map += static_cast<double>(intersect(span, map.rect()).cell_count());
  }
  return all == 0 ? 0 : 1 - on_the_map / all;
}

Ring rough_outline_of(const Disc& disc, size_t corners) {
  Ring ring;
  for (size_t i = 0; i <= corners; ++i) {
    const double angle =
        2 * std::numbers::pi * static_cast<double>(i % corners) / static_cast<double>(corners);
    ring.push_back({disc.centre.x + std::cos(angle) * static_cast<double>(disc.box.cols) / 2,
                    disc.centre.y + std::sin(angle) * static_cast<double>(disc.box.rows - 3) / 2});
  }
  return ring;
}

}  // namespace patchcensus
