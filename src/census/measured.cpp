#include "census/measured.h"

#include <algorithm>

#include "grid/computed_cells.h"
#include "grid/ruler.h"

namespace patchcensus {
namespace {

Json cell_size_of(const MapInfo& map) {
  const auto size = [](double width, double height, const Json& unit) {
    return Json{{"cell_size", {width, height}}, {"unit", unit}};
  };
  if (map.cell_on_the_map().known) return size(map.cell.width_m, map.cell.height_m, "metre");
  if (map.ground) {
    const LonLatGrid& grid = map.ground->grid();
    return size(grid.col_step_deg, std::abs(grid.row_step_deg), "degree");
  }
  const Geotransform& t = map.transform;
  return size(std::hypot(t[1], t[4]), std::hypot(t[2], t[5]), nullptr);
}

}  // namespace

Json how_cells_were_read(const MapInfo& map) {
  Json facts = cell_size_of(map);
  facts["nodata"] = map.nodata.values;
  facts["mask"] = map.nodata.has_mask;
  // So that a client can draw links the short way round. In degrees, a cell's size tells it.
  if (const double turn = turn_cols_of(map);
      (map.wraps || map.turn_cols > 0) && (!map.ground || map.is_cylindrical)) {
    facts["turn_cols"] = turn;
  }
  if (std::ranges::count(map.warnings, note_on_computed_cells) > 0) facts["computed"] = true;
  if (map.is_cylindrical) facts["measured_by_row"] = true;
  if (const Distortion worst = map.distortion.value_or(Distortion()); worst != Distortion()) {
    facts["distortion"] = {{"area", worst.area / 1000.0}, {"length", worst.length / 1000.0}};
  }
  return facts;
}

double share_left_out(const Totals& totals, uint64_t cells) {
  uint64_t left_out = cells;
  for (const auto& [code, of_class] : totals.classes) left_out -= of_class.cells;
  return static_cast<double>(left_out) / static_cast<double>(cells);
}

}  // namespace patchcensus
