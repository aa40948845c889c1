#include "regions/discs.h"

#include <numbers>

#include "regions/plane.h"

namespace patchcensus {
namespace {

// A point that is farther out than this has no cells, whatever its radius.
constexpr double farthest_cells = 4.0 * max_side_cells;

Ruler::Rows rows_to_centre(int64_t row, const Disc& disc, const Ruler& ruler) {
  return ruler.between(static_cast<double>(row) + 0.5, disc.centre.y);
}

// The centre's x, and that of the same place whole turns to either side.
std::vector<double> centres_of(const Disc& disc) {
  if (disc.turn == 0) return {disc.centre.x};
  std::vector<double> centres;
  centres.reserve(2 * disc.turns + 1);
  for (int64_t turns = -disc.turns; turns <= disc.turns; ++turns) {
    centres.push_back(disc.centre.x + static_cast<double>(turns) * disc.turn);
  }
  return centres;
}

// A column that is over half a turn from `x` is left to the next centre.
bool is_within(const Ruler::Rows& rows, int64_t col, double x, double squared, const Ruler& ruler) {
  const double cols = static_cast<double>(col) + 0.5 - x;
  return std::abs(cols) <= ruler.turn_cols() / 2 + 1e-6 && ruler.are_within(rows, cols, squared);
}

// From the first column for which `holds` is true to one past the last, which lie round `x`.
// `most` bounds the search, which is quickest if about `guess` columns lie on each side.
std::pair<int64_t, int64_t> columns_round(double x, int64_t most, auto holds, int64_t guess = 0) {
  const auto middle = static_cast<int64_t>(std::ceil(x - 0.5));
  const auto count_from = [&](int64_t first, int64_t step) {
    int64_t low = 0;
    int64_t next = std::min(guess, most - 1);
    for (int64_t high = most, stride = 1; low < high; stride = std::min(2 * stride, most)) {
      if (holds(first + step * next)) {
        low = next + 1;
      } else {
        high = next;
      }
      next = std::clamp((low + high) / 2, next - stride, next + stride);
    }
    return low;
  };
  return {middle - count_from(middle - 1, -1), middle + count_from(middle, 1)};
}

Rect span_in_row(const Disc& disc, double x, int64_t row, const Ruler& ruler,
                 int64_t likely_cols = 0) {
  const Ruler::Rows rows = rows_to_centre(row, disc, ruler);
  const double squared = ruler.squared_of(disc.radius_m);
  const auto [col, end_col] = columns_round(
      x, disc.box.cols + 1, [&](int64_t each) { return is_within(rows, each, x, squared, ruler); },
      likely_cols / 2);
  return {col, row, end_col - col, 1};
}

// The box round the centre at `x`. If a turn is no whole number of columns, it is a little wider.
Rect box_at(const Disc& disc, double x) {
  const double shift = x - disc.centre.x;
  const int64_t more = shift == 0 || disc.turn == std::round(disc.turn) ? 0 : 1;
  const Rect& box = disc.box;
  return {box.col + std::llround(shift) - more, box.row, box.cols + 2 * more, box.rows};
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
      discs.push_back(
          {.name = point.name + ' ' + text,
           .disc =
               Disc{.centre = point.disc->centre, .radius_m = metres, .turn = point.disc->turn}});
    }
  }
  return discs;
}

Disc placed(Disc disc, const MapInfo& map, const Ruler& ruler) {
  const Geotransform to_cells = inverse_of(map.transform);
  // Its longitude may be written for another turn than the map's.
  const double middle_x = map.centre_of(map.shape.cols / 2, map.shape.rows / 2)[0];
  disc.centre.x = Plane{.period = disc.turn}.unwrap(disc.centre.x, middle_x);
  auto [x, y] = transformed(to_cells, disc.centre.x, disc.centre.y);
  if (!(std::abs(x) < farthest_cells && std::abs(y) < farthest_cells))
    return {.radius_m = disc.radius_m};
  // On a rotated map a turn does not lead along a row.
  disc.turn = to_cells[4] == 0 ? std::abs(disc.turn * to_cells[1]) : 0;
  if (std::isfinite(ruler.turn_cols())) disc.turn = ruler.turn_cols();
  if (map.ground) x = Plane{.period = disc.turn}.unwrap(x, static_cast<double>(map.shape.cols) / 2);
  disc.centre = {x, ruler.y_of_place(y)};

  const double squared = ruler.squared_of(disc.radius_m);
  const auto middle = static_cast<int64_t>(std::floor(y));
  const int64_t rows = ruler.rows_in_reach({0, middle, 1, 1}, squared) + 1;
  const int64_t top = middle - rows;
  // No row is wider than it would be if it had the shortest cells and ran through the centre.
  const double least_scale = std::min(rows_to_centre(top, disc, ruler).scale,
                                      rows_to_centre(top + 2 * rows, disc, ruler).scale);
  const auto [col, end_col] = columns_round(x, max_side_cells, [&](int64_t each) {
    const double cols = static_cast<double>(each) + 0.5 - disc.centre.x;
    return std::abs(cols) <= ruler.turn_cols() / 2 + 1e-6 &&
           least_scale * ruler.along(cols) <= ruler.longest_straight(squared);
  });
  disc.box = {col, top, end_col - col, 2 * rows + 1};
  // Most discs are far from being reached the other way round.
  const auto is_on_the_map = [&](double at) {
    return !intersect(box_at(disc, at), map.rect()).empty();
  };
  if (disc.turn > farthest_cells ||
      !(is_on_the_map(x - disc.turn) || is_on_the_map(x + disc.turn))) {
    disc.turn = 0;
  }
  if (disc.turn > 0) {
    const double turns = std::ceil(static_cast<double>(map.shape.cols) / 2 / disc.turn);
    disc.turns = static_cast<int64_t>(std::min<double>(turns, max_side_cells));
  }
  return disc;
}

std::vector<Rect> boxes_of(const Disc& disc) {
  std::vector<Rect> boxes;
  for (const double x : centres_of(disc)) boxes.push_back(box_at(disc, x));
  return boxes;
}

void add_spans_of(const Disc& disc, const Ruler& ruler, const Rect& rect,
                  std::vector<RowSpan>& spans) {
  for (const double x : centres_of(disc)) {
    if (intersect(box_at(disc, x), rect).empty()) continue;
    Rect whole;
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      whole = span_in_row(disc, x, row, ruler, whole.cols);
      const Rect span = intersect(whole, rect);
      if (span.empty()) continue;
      spans.push_back({static_cast<int32_t>(row), static_cast<int32_t>(span.col),
                       static_cast<int32_t>(span.end_col())});
    }
  }
}

bool holds(const Disc& disc, const Ruler& ruler, int64_t col, int64_t row) {
  const Ruler::Rows rows = rows_to_centre(row, disc, ruler);
  return disc.box.rows > 0 && std::ranges::any_of(centres_of(disc), [&](double x) {
           return is_within(rows, col, x, ruler.squared_of(disc.radius_m), ruler);
         });
}

double share_off_the_map(const Disc& disc, const MapInfo& map, const Ruler& ruler) {
  if (disc.box.empty() || map.rect().contains(disc.box)) return 0;
  constexpr int64_t samples = 64;
  const int64_t step = divide_up(disc.box.rows, samples);
  double all = 0;
  double on_the_map = 0;
  for (int64_t row = disc.box.row + step / 2; row < disc.box.end_row(); row += step) {
    // In proportion to a cell's area, and so zero beyond a pole.
    const double y = static_cast<double>(row) + 0.5;
    const double weight = std::sqrt(ruler.between(y, y).scale);
    const int64_t cols = span_in_row(disc, disc.centre.x, row, ruler).cols;
    int64_t held = 0;
    for (const double x : centres_of(disc)) {
      held += static_cast<int64_t>(
          intersect(span_in_row(disc, x, row, ruler), map.rect()).cell_count());
    }
    all += weight * static_cast<double>(cols);
    on_the_map += weight * static_cast<double>(std::min(held, cols));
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
