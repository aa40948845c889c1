#include "synth/routes.h"

#include <algorithm>
#include <cstdlib>

namespace patchcensus::synth {
namespace {

using Spot = Route::Spot;

constexpr int64_t straight_cells = 16;  // A shorter stretch does not bend.
constexpr int64_t road_bend_percent = 8;
constexpr int64_t river_bend_percent = 20;

// Somewhere near the middle of the `index`th of `count` equal parts of `length`.
int64_t spread(int64_t index, int64_t count, int64_t length, Dice dice) {
  const int64_t part = length / count;
  return index * part + part / 4 + dice.below(part / 2 + 1);
}

void stamp(const Route& route, Spot spot, Cells& cells) {
  const Rect part =
      intersect({spot.col, spot.row, route.width_cells, route.width_cells}, cells.rect());
  for (int64_t row = part.row; row < part.end_row(); ++row) {
    for (int64_t col = part.col; col < part.end_col(); ++col) {
      uint8_t& code = *cells.at(col, row);
      if (code != code_of(Cover::ocean)) code = code_of(route.cover);
    }
  }
}

void draw_stretch(const Route& route, Spot from, Spot to, Dice dice, Cells& cells) {
  const int64_t cols = to.col - from.col;
  const int64_t rows = to.row - from.row;
  const int64_t length = std::max(std::abs(cols), std::abs(rows));

  // The middle moves by at most a fifth of the length, and each half is then at most four fifths
  // as long as the whole. By induction, no stretch strays further than its own length.
  const int64_t reach = length + route.width_cells;
  const Rect bounds{std::min(from.col, to.col) - reach, std::min(from.row, to.row) - reach,
                    std::abs(cols) + 2 * reach, std::abs(rows) + 2 * reach};
  if (intersect(bounds, cells.rect()).empty()) return;
  if (length <= 1) return stamp(route, from, cells);

  const int64_t most = std::min(length * route.bend_percent / 100, route.max_bend_cells);
  const int64_t bend = length < straight_cells ? 0 : dice.below(2 * most + 1) - most;
  const Spot middle{from.col + cols / 2 - rows * bend / length,
                    from.row + rows / 2 + cols * bend / length};
  draw_stretch(route, from, middle, dice[0], cells);
  draw_stretch(route, middle, to, dice[1], cells);
}

Route west_to_east(Shape map, int64_t index, int64_t count, Dice dice) {
  return {.from = {0, spread(index, count, map.rows, dice[0])},
          .to = {map.cols, spread(index, count, map.rows, dice[1])},
          .bend_percent = road_bend_percent,
          .max_bend_cells = map.rows / count / 4,
          .dice = dice[2]};
}

Route north_to_south(Shape map, int64_t index, int64_t count, Dice dice) {
  Route route = west_to_east({map.rows, map.cols}, index, count, dice);
  std::swap(route.from.col, route.from.row);
  std::swap(route.to.col, route.to.row);
  return route;
}

}  // namespace

std::vector<Route> plan_routes(Shape map, Dice dice) {
  std::vector<Route> routes;
  const auto roads_across = [](int64_t cells) { return std::clamp<int64_t>(cells / 800, 1, 12); };
  routes.reserve(roads_across(map.rows) + roads_across(map.cols));
  for (int64_t i = 0; i < roads_across(map.rows); ++i) {
    routes.push_back(west_to_east(map, i, roads_across(map.rows), dice[0][i]));
  }
  for (int64_t i = 0; i < roads_across(map.cols); ++i) {
    routes.push_back(north_to_south(map, i, roads_across(map.cols), dice[1][i]));
  }
  // The rivers keep to the inner three of five bands, since the outer two are mostly sea.
  for (const int64_t band : {1, 2, 3}) {
    Route& river = routes.emplace_back(west_to_east(map, band, 5, dice[2][band]));
    river.cover = Cover::water;
    river.width_cells = std::clamp<int64_t>(map.rows / 400, 2, 24);
    river.bend_percent = river_bend_percent;
  }
  return routes;
}

void draw_route(const Route& route, Cells& cells) {
  draw_stretch(route, route.from, route.to, route.dice, cells);
}

}  // namespace patchcensus::synth
