#include "census/fit_to_map.h"

#include <cmath>

#include "census/measured_map.h"
#include "census/square_grid.h"
#include "grid/projection_period.h"
#include "grid/ruler.h"
#include "label/cores.h"

namespace patchcensus {
namespace {

// A message, with its five digits, could hardly tell them apart.
bool is_nearly(double length, double other) {
  return std::abs(length - other) < 1e-4 * other;
}

// The first and the end of the cells whose centres lie between two coordinates, or on one.
std::pair<int64_t, int64_t> span_of(double a, double b, double origin, double step, int64_t cells) {
  constexpr double tolerance_cells = 1e-6;
  const auto within = [&](double cell) {
    return static_cast<int64_t>(std::clamp(cell, 0.0, static_cast<double>(cells)));
  };
  const auto [low, high] = std::minmax({(a - origin) / step, (b - origin) / step});
  return {within(std::ceil(low - 0.5 - tolerance_cells)),
          within(std::floor(high + 0.5 + tolerance_cells))};
}

Result<Rect> window_of(const std::array<double, 4>& box, const MapInfo& map) {
  const Geotransform& t = map.transform;
  if (t[2] != 0 || t[4] != 0 || !std::isnormal(t[1]) || !std::isnormal(t[5]) ||
      !std::isfinite(t[0] + t[3])) {
    return fail(Problem::bad_input,
                "This map's rows do not run along its x axis, so a bbox is no rectangle of its "
                "cells; use --window or --regions.");
  }
  const auto [col, end_col] = span_of(box[0], box[2], t[0], t[1], map.shape.cols);
  const auto [row, end_row] = span_of(box[1], box[3], t[3], t[5], map.shape.rows);
  // Longitude repeats, so what lies beyond one edge of the map may be on it further along.
  const double turn = turn_along_x(map);
  for (const double shift : {turn, -turn}) {
    const auto [first, end] = span_of(box[0] + shift, box[2] + shift, t[0], t[1], map.shape.cols);
    if (col < end_col && first < end && (first < col || end > end_col)) {
      return fail(Problem::bad_input,
                  "The bbox leaves the map at one side and enters it at the other, so it is no "
                  "rectangle of its cells; use --regions, or keep x between {:.10g} and {:.10g}.",
                  t[0], t[0] + t[1] * static_cast<double>(map.shape.cols));
    }
  }
  if (col < end_col && row < end_row) return Rect{col, row, end_col - col, end_row - row};
  const auto [x, y] =
      transformed(t, static_cast<double>(map.shape.cols), static_cast<double>(map.shape.rows));
  return fail(Problem::bad_input,
              "The bbox holds no cell of the map; give it in the map's own coordinates, within "
              "{:.10g},{:.10g},{:.10g},{:.10g}.",
              std::min(t[0], x), std::min(t[3], y), std::max(t[0], x), std::max(t[3], y));
}

// The widths and heights of the cells of the landscape's first, middle and last row, and of the one
// nearest to the equator. Requires: the map gives metres.
std::array<std::pair<double, double>, 4> cells_of_landscape(const Job& job, const MapInfo& map) {
  const Rect window = job.window.value_or(map.rect());
  const GroundCircle sizes = circle_on(map, 0);
  const double equator =
      map.ground ? -map.ground->grid().top_deg / map.ground->grid().row_step_deg : 0;
  return {
      sizes.cell_m(window.row + window.rows / 2), sizes.cell_m(window.row),
      sizes.cell_m(window.end_row() - 1),
      sizes.cell_m(static_cast<int64_t>(std::clamp(equator, static_cast<double>(window.row),
                                                   static_cast<double>(window.end_row() - 1))))};
}

Result<> check_metres(const Sizes& relied_on, std::string_view what, const MapInfo& map) {
  if (map.cell.gives_metres()) {
    return check_unspoiled(relied_on, fmt::format("the {} in metres", what), map);
  }
  return fail(Problem::bad_input,
              "This map's cells cannot be measured in metres; give the {} in cells.", what);
}

std::string cells_in_depth(const Job& job, const MapInfo& map) {
  if (job.edge_depth_m == 0) return fmt::format("{} cells", job.edge_depth);
  double side_m = HUGE_VAL;
  for (const auto& [width, height] : cells_of_landscape(job, map)) {
    side_m = std::min({side_m, width, height});
  }
  return fmt::format("{:.0f} cells{}",
                     std::max<double>(std::floor(job.edge_depth_m / side_m), max_edge_depth + 1),
                     map.ground ? " where they are smallest" : "");
}

// landscapemetrics counts steps, so under its convention a length only says how many.
Result<> fit_edge_depth(const Distance& depth, Job& job, const MapInfo& map) {
  constexpr std::string_view what = "edge depth";
  if (depth.cells > 0) return {};
  TRY(check_metres({.lengths = true}, what, map));
  if (job.metric_options.convention == Convention::landscapemetrics) {
    TRY_ASSIGN(job.edge_depth, cells_along(depth, what, job, map));
    return {};
  }
  job.edge_depth_m = depth.metres;
  if (const double off = map.distortion.value_or(Distortion()).length / 1000.0;
      off > negligible_distortion && !job.map_units) {
    job.warnings.push_back(fmt::format(
        "The edge depth of {} m is measured on the map, and is up to {:.1f}% off on the ground.",
        depth.metres, 100 * off));
  }
  TRY_ASSIGN(job.edge_depth, reach_of_circle(depth.metres, max_edge_depth, what, job, map));
  return {};
}

}  // namespace

double turn_along_x(const MapInfo& map) {
  const double step = std::abs(map.transform[1]);
  if (const double turn_cols = turn_cols_of(map); std::isfinite(turn_cols)) return step * turn_cols;
  // A map in degrees whose cells cannot be measured. Unless it has a pole of its own, one that is
  // wider than the Earth, or lies far off it, is more likely in metres, with a wrong CRS.
  const double period = angular_period_in_wkt(map.crs_wkt);
  const auto is_near_the_earth = [&](const std::array<double, 2>& place) {
    return std::abs(place[0]) <= 2 * period && std::abs(place[1]) <= period / 2;
  };
  const bool fits_the_earth = step * static_cast<double>(map.shape.cols - 1) <= period &&
                              is_near_the_earth(map.centre_of(0, 0)) &&
                              is_near_the_earth(map.centre_of(0, map.shape.rows - 1));
  return fits_the_earth || is_derived_geographic(map.crs_wkt) ? period : 0;
}

bool has_square_cells(const MapInfo& map) {
  return map.cell.known && is_nearly(map.cell.height_m, map.cell.width_m);
}

Result<int64_t> cells_along(const Distance& length, std::string_view what, Job& job,
                            const MapInfo& map) {
  if (length.cells > 0) return length.cells;
  TRY(check_metres({.areas = true}, what, map));
  const auto [width, height] = cells_of_landscape(job, map).front();
  const double exact = length.metres / std::sqrt(width * height);
  const double cells =
      std::clamp<double>(std::round(exact * (1 + size_rounding)), 1, max_side_cells);
  if (!is_nearly(cells * width, length.metres) || !is_nearly(cells * height, length.metres)) {
    const bool is_square = is_nearly(height, width);
    job.warnings.push_back(fmt::format(
        "The {} of {} m came to {} {}, which is {:.5g} m{}{}.", what, length.metres, cells,
        cells == 1 ? "cell" : "cells", cells * width,
        is_square ? "" : fmt::format(" along a row and {:.5g} m along a column", cells * height),
        map.ground ? ", in the middle of the landscape" : ""));
  }
  return static_cast<int64_t>(cells);
}

Result<int64_t> cells_all_round(const Distance& length, std::string_view what, Job& job,
                                const MapInfo& map) {
  if (length.cells > 0) return length.cells;
  TRY(check_metres({.lengths = true}, what, map));
  const auto cells = cells_of_landscape(job, map);
  const double side = std::sqrt(cells.front().first * cells.front().second);
  for (const auto& [width, height] : cells) {
    if (std::max(std::abs(width - side), std::abs(height - side)) <= tolerated_distortion * side)
      continue;
    return fail(Problem::bad_input,
                "The {} is counted in cells, and this landscape's are too far from equal squares "
                "for one in metres, as some are {:.4g} by {:.4g} m; give it in cells, or reproject "
                "the map.",
                what, width, height);
  }
  return cells_along(length, what, job, map);
}

Result<int64_t> reach_of_circle(double radius_m, int64_t limit, std::string_view what, Job& job,
                                const MapInfo& map) {
  TRY(check_metres({.lengths = true}, what, map));
  double side_m = 0;
  for (const auto& [width, height] : cells_of_landscape(job, map)) {
    side_m = std::max({side_m, width, height});
  }
  if (radius_m < side_m && !is_nearly(radius_m, side_m)) {
    job.warnings.push_back(
        fmt::format("The {} of {} m is less than a cell's side of {:.5g} m, but takes in the four "
                    "neighbours of each cell all the same.",
                    what, radius_m, side_m));
  }
  const Rect window = job.window.value_or(map.rect());
  return circle_on(map, radius_m).reach(window.row, window.end_row(), limit);
}

Result<> fit_to_map(Job& job, MapInfo& map) {
  if (const Option& bbox = census_option("bbox"); job.has(bbox)) {
    TRY_ASSIGN(job.window, window_of(job.get<std::array<double, 4>>(bbox), map));
  }
  TRY(check_window(job, map));
  if (map.cell.spoiled.any() && !map.distortion && !job.map_units) {
    return fail(Problem::failed,
                "An earlier version imported this map, and judging how its projection distorts "
                "sizes needs GDAL; install it, on every node of a cluster, or for sizes on the "
                "map, give --map-units.");
  }
  if (map.cell.spoiled.any() && job.window && !job.map_units && map.scales.empty() &&
      !map.crs_wkt.empty()) {
    return fail(Problem::failed,
                "Judging how the map's projection distorts a window needs GDAL; install it on "
                "every node.");
  }
  map = as_measured_by(job, std::move(map));
  if (const Option& depth = census_option("edge_depth"); job.has(depth)) {
    TRY(fit_edge_depth(distance_from(job.get(depth)), job, map));
  }
  if (job.edge_depth > max_edge_depth) {
    return fail(Problem::bad_input,
                "The edge depth comes to {}, and may be {} at most; choose a smaller one{}.",
                cells_in_depth(job, map), max_edge_depth,
                map.ground ? ", or a --bbox that keeps further from the poles" : "");
  }
  if (job.grid) {
    const size_t warnings = job.warnings.size();
    TRY_ASSIGN(const int64_t side, cells_along(*job.grid, "grid", job, map));
    if (has_exact_side(job, map)) job.warnings.resize(warnings);  // It is not rounded.
    job.grid = Distance{.cells = side};
  }
  return {};
}

}  // namespace patchcensus
