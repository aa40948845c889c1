#include "grid/way_round.h"

#include <fmt/format.h>
#include <algorithm>

#include "grid/projection_period.h"

namespace patchcensus {
namespace {

Result<double> period_of(const MapInfo& map, const AskForPeriod& ask) {
  const auto& t = map.transform;
  const double extent = std::max(std::abs(t[1]) * static_cast<double>(map.shape.cols),
                                 std::abs(t[2]) * static_cast<double>(map.shape.rows));
  if (ask && may_span_an_unusual_cylinder(map.crs_wkt, extent)) return ask(map.crs_wkt);
  return period_in_wkt(map.crs_wkt);
}

// While its columns followed the parallels, the map had no sizes, and a warning that said so.
void measure_transposed_degrees(MapInfo& map, double period) {
  auto& t = map.transform;
  const double degrees = 360 / period;
  const auto [radius_m, flattening] = ellipsoid_in_wkt(map.crs_wkt);
  if (!map.lay_on({.radius_m = radius_m,
                   .flattening = flattening,
                   .top_deg = t[3] * degrees,
                   .row_step_deg = t[5] * degrees,
                   .col_step_deg = std::abs(t[1]) * degrees})) {
    return;
  }
  std::erase_if(map.warnings, [](const std::string& warning) {
    return warning.starts_with("The map is in degrees, but not in rows of latitude");
  });
  warn_of_repeated_columns(map, 360 / map.ground->grid().col_step_deg);
}

bool update_in_degrees(MapInfo& map, double period) {
  auto& t = map.transform;
  const bool is_transposed = transpose_if_columns_go_round(map, period);
  if (is_transposed) t[2] = t[4] = 0;  // What was left of them is rounding.
  if (!is_derived_geographic(map.crs_wkt)) {
    if (is_transposed) measure_transposed_degrees(map, period);
  } else if (t[2] == 0 && t[4] == 0) {
    map.wraps |= std::abs(period / std::abs(t[1]) - static_cast<double>(map.shape.cols)) < 0.5;
  }
  return is_transposed;
}

}  // namespace

void warn_of_repeated_columns(MapInfo& map, double turn_cols) {
  const int64_t turn = std::llround(turn_cols);
  if (map.shape.cols <= turn) return;
  std::string warning = fmt::format(
      "The map spans more than 360 degrees, so some ground is counted twice and patches are cut at "
      "its edges; to avoid both, keep only its first {} columns.",
      turn);
  if (std::ranges::count(map.warnings, warning) == 0) map.warnings.push_back(std::move(warning));
}

bool set_way_round(MapInfo& map, double period) {
  const auto& t = map.transform;
  const auto cols = static_cast<double>(map.shape.cols);
  const bool follows_x = std::abs(t[4]) * cols < 1e-3 * std::abs(t[5]);
  if (period == 0 || !follows_x) return false;
  double turn = period / std::abs(t[1]);
  map.turn_cols = 0;
  map.wraps = std::abs(turn - cols) < 0.5;
  if (!(turn > 0.5 && turn < 2 * cols)) return true;
  warn_of_repeated_columns(map, turn);
  // Files give a cell's width only to so many digits.
  if (std::abs(turn - std::round(turn)) < 1e-9 * turn) turn = std::round(turn);
  const double turns = cols / turn;
  if (turns != 1 && turns > 0.5 && turns <= max_projected_turns) map.turn_cols = turn;
  return true;
}

bool measure_on_cylinder(MapInfo& map) {
  const auto cylinder = cylinder_in_wkt(map.crs_wkt);
  const auto& t = map.transform;
  const auto cols = static_cast<double>(map.shape.cols);
  const bool is_upright =
      std::abs(t[4]) * cols < 1e-3 * std::abs(t[5]) &&
      std::abs(t[2]) * static_cast<double>(map.shape.rows) < 1e-3 * std::abs(t[1]);
  if (!cylinder || !is_upright || !map.cell.known) return false;
  double turn = cylinder->period / std::abs(t[1]);
  if (std::abs(turn - std::round(turn)) < 1e-9 * turn) turn = std::round(turn);
  if (cols > max_projected_turns * turn) return false;
  const auto [radius_m, flattening] = ellipsoid_in_wkt(map.crs_wkt);
  return map.lay_on_cylinder({.radius_m = radius_m,
                              .flattening = flattening,
                              .top_deg = (t[3] - cylinder->equator_y) / cylinder->y_per_degree,
                              .row_step_deg = t[5] / cylinder->y_per_degree,
                              .col_step_deg = 360 / turn},
                             cylinder->spacing);
}

bool has_swapped_axes(const MapInfo& map) {
  const auto& t = map.transform;
  return std::abs(t[1]) * static_cast<double>(map.shape.cols) < 1e-3 * std::abs(t[2]) &&
         std::abs(t[5]) * static_cast<double>(map.shape.rows) < 1e-3 * std::abs(t[4]);
}

bool transpose_if_columns_go_round(MapInfo& map, double period) {
  auto& t = map.transform;
  const double span = std::abs(t[2]) * static_cast<double>(map.shape.rows);
  // The margin keeps rounding from deciding about a map of just half a turn.
  if (period == 0 || !has_swapped_axes(map) || 2 * span <= period * (1 + 1e-9)) return false;
  std::swap(t[1], t[2]);
  std::swap(t[4], t[5]);
  std::swap(map.shape.cols, map.shape.rows);
  std::swap(map.cell.width_m, map.cell.height_m);
  map.warnings.emplace_back(
      "The file's columns go round the Earth, so they are read as rows; in a window, a table or "
      "an output, 'col' counts the file's rows and 'row' its columns.");
  return true;
}

Result<bool> update_way_round(MapInfo& map, const AskForPeriod& ask) {
  if (map.ground || map.turn_cols > 0) return false;
  if (const double period = angular_period_in_wkt(map.crs_wkt); period > 0) {
    return update_in_degrees(map, period);
  }
  TRY_ASSIGN(const double period, period_of(map, ask));
  const bool is_transposed = transpose_if_columns_go_round(map, period);
  // PROJ has seen the edges of such a map meet. If our period denies that, PROJ is right.
  const double turn = period / std::abs(map.transform[1]);
  const bool is_denied =
      map.wraps && std::abs(std::remainder(static_cast<double>(map.shape.cols), turn)) > 1;
  if (is_transposed || !is_denied) set_way_round(map, period);
  return is_transposed;
}

}  // namespace patchcensus
