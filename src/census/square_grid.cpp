#include "census/square_grid.h"

#include "census/region_rows.h"

namespace patchcensus {
namespace {

// In cells. A line lies at `origin`, and at each whole step from there.
struct Axis {
  double origin = 0;
  double step = 1;

  // A centre that lies on a line belongs to the square after it.
  [[nodiscard]] double square_of(int64_t cell) const {
    return std::floor((static_cast<double>(cell) + 0.5 + 1e-6 - origin) / step);
  }

  [[nodiscard]] std::vector<int64_t> lines(int64_t first, int64_t end) const {
    std::vector<int64_t> found{first};
    while (found.back() < end) {
      const double square = square_of(found.back());
      int64_t next = std::max<int64_t>(found.back(), std::llrint(origin + (square + 1) * step) - 2);
      while (square_of(next) == square) ++next;
      found.push_back(std::min(next, end));
    }
    return found;
  }
};

SquareGrid grid_along(const Axis& x, const Axis& y, const Rect& window, const Geotransform& t) {
  const auto [left, top] = transformed(t, x.origin + x.square_of(window.col) * x.step,
                                       y.origin + y.square_of(window.row) * y.step);
  return {x.lines(window.col, window.end_col()),
          y.lines(window.row, window.end_row()),
          {left, t[1] * x.step, t[2] * y.step, top, t[4] * x.step, t[5] * y.step}};
}

}  // namespace

bool has_exact_side(const Job& job, const MapInfo& map) {
  return job.request.contains("grid_origin") && map.cell_on_the_map().known && !map.ground &&
         distance_from(job.request.at("grid")).metres > 0;
}

Result<SquareGrid> square_grid(const Job& job, const MapInfo& map) {
  const Rect window = job.window.value_or(map.rect());
  const auto side = static_cast<double>(job.grid.value().cells);
  Axis x{static_cast<double>(window.col), side};
  Axis y{static_cast<double>(window.row), side};
  if (const auto origin = job.request.find("grid_origin"); origin != job.request.end()) {
    const auto [col, row] = transformed(inverse_of(map.transform), origin->at(0), origin->at(1));
    x.origin = col;
    y.origin = row;
  }
  if (has_exact_side(job, map)) {
    const double metres = distance_from(job.request.at("grid")).metres;
    x.step = metres / map.cell.width_m;
    y.step = metres / map.cell.height_m;
  }
  for (const Axis& axis : {x, y}) {
    if (std::abs(axis.origin) < 1e9 && axis.step > 1 - 1e-9 && axis.step < 1e10) continue;
    return fail(Problem::bad_input,
                "A grid with an origin needs squares of at least a cell, and the origin in the "
                "map's own coordinates; check both.");
  }
  const double across = x.square_of(window.end_col() - 1) - x.square_of(window.col) + 1;
  const double down = y.square_of(window.end_row() - 1) - y.square_of(window.row) + 1;
  const double squares = across * down;
  if (has_region_table(job) &&
      (squares > max_squares_in_a_table || std::max(across, down) > max_regions)) {
    return fail(Problem::bad_input,
                "That grid has {:.0f} x {:.0f} squares, and a table may have {}, with {} along a "
                "side; make them larger.",
                across, down, max_squares_in_a_table, max_regions);
  }
  if (squares <= max_regions || has_region_table(job))
    return grid_along(x, y, window, map.transform);
  // A window is no remedy, since it would cut the whole patches that mesh_cbc measures.
  return fail(Problem::bad_input,
              "That grid has {:.0f} squares, and a job may have {} regions; make them larger, "
              "write a --region-table, or "
              "give them as polygons to several jobs, with --regions.",
              squares, max_regions);
}

SquareGrid square_grid_in(const Json& run) {
  const Json& grid = run.at("grid");
  if (grid.contains("cols")) {
    return {grid.at("cols").get<std::vector<int64_t>>(),
            grid.at("rows").get<std::vector<int64_t>>(), grid.at("transform").get<Geotransform>()};
  }
  const Json& w = grid.at("window");
  return grid_along({w.at(0), grid.at("side_cells")}, {w.at(1), grid.at("side_cells")},
                    {w.at(0), w.at(1), w.at(2), w.at(3)}, run.at("map").at("transform"));
}

}  // namespace patchcensus
