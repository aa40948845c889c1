#include "grid/way_round.h"

#include <fmt/format.h>
#include <algorithm>

#include "grid/projection_period.h"

namespace patchcensus {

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

void update_way_round(MapInfo& map) {
  if (map.ground || map.turn_cols > 0) return;
  if (const auto& t = map.transform; t[2] == 0 && t[4] == 0 && is_derived_geographic(map.crs_wkt)) {
    const double turn = angular_period_in_wkt(map.crs_wkt) / std::abs(t[1]);
    map.wraps = map.wraps || std::abs(turn - static_cast<double>(map.shape.cols)) < 0.5;
    return;
  }
  const double period = period_in_wkt(map.crs_wkt);
  // PROJ has seen the edges of such a map meet. If our period denies that, PROJ is right.
  const double turn = period / std::abs(map.transform[1]);
  if (map.wraps && std::abs(std::remainder(static_cast<double>(map.shape.cols), turn)) > 1) return;
  set_way_round(map, period);
}

bool has_swapped_axes(const MapInfo& map) {
  const auto& t = map.transform;
  return std::abs(t[1]) * static_cast<double>(map.shape.cols) < 1e-3 * std::abs(t[2]) &&
         std::abs(t[5]) * static_cast<double>(map.shape.rows) < 1e-3 * std::abs(t[4]);
}

double turn_rows_of(const MapInfo& map) {
  if (!has_swapped_axes(map)) return 0;
  const double period = std::max(period_in_wkt(map.crs_wkt), angular_period_in_wkt(map.crs_wkt));
  const double turn = period / std::abs(map.transform[2]);
  // The margin spares a file of just half a turn, which is not transposed.
  return 2 * static_cast<double>(map.shape.rows) > turn * (1 + 1e-9) ? turn : 0;
}

}  // namespace patchcensus
