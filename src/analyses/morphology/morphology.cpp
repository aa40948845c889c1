#include "analyses/morphology/morphology.h"

#include "analyses/forest.h"
#include "census/report.h"

namespace patchcensus::morphology {
namespace {

size_t index_of(Class value) {
  return std::ranges::find(all_classes, value, &ClassInfo::value) - all_classes.begin();
}

}  // namespace

void Sums::add_cells(Class value, uint64_t count, uint64_t cell_size) {
  if (value == missing) return;
  cells[index_of(value)] += count;
  sizes[index_of(value)] += Uint128{count} * cell_size;
}

void Sums::add(const Sums& other) {
  for (size_t i = 0; i < all_classes.size(); ++i) {
    cells[i] += other.cells[i];
    sizes[i] += other.sizes[i];
  }
  cores += other.cores;
  islets += other.islets;
}

void Sums::write(Writer& out) const {
  for (const uint64_t count : cells) out.number(count);
  for (const Uint128 size : sizes) out.wide_number(size);
  out.number(cores);
  out.number(islets);
}

Sums Sums::read(Reader& in) {
  Sums sums;
  for (uint64_t& count : sums.cells) count = in.number();
  for (Uint128& size : sums.sizes) size = in.wide_number();
  sums.cores = in.number();
  sums.islets = in.number();
  return sums;
}

Json result_of(const Sums& sums, const Inputs& inputs) {
  uint64_t cells = 0;
  uint64_t forest_cells = 0;
  Uint128 size = 0;
  Uint128 forest_size = 0;
  for (size_t i = 0; i < all_classes.size(); ++i) {
    cells += sums.cells[i];
    size += sums.sizes[i];
    forest_cells += all_classes[i].is_forest() ? sums.cells[i] : 0;
    forest_size += all_classes[i].is_forest() ? sums.sizes[i] : 0;
  }
  const MapInfo& map = inputs.map->info();
  const auto percent = [&](Uint128 part, Uint128 whole) {
    if (whole == 0 || map.cell.spoiled.shares) return Json();
    return Json(static_cast<double>(100 * part) / static_cast<double>(whole));
  };
  const auto size_of = [&](Class value) { return sums.sizes[index_of(value)]; };
  const Uint128 filled =
      size_of(core) + size_of(edge) + size_of(perforation) + size_of(core_opening);
  Json result{{"landscape",
               {{"cells", cells},
                {"forest_cells", forest_cells},
                {"metrics",
                 {{"cores", sums.cores},
                  {"islets", sums.islets},
                  {"porosity", percent(size_of(core_opening), filled)}}}}}};
  for (size_t i = 0; i < all_classes.size(); ++i) {
    const ClassInfo& each = all_classes[i];
    result["morphology_classes"].push_back(
        {{"name", each.name},
         {"value", int{each.value}},
         {"cells", sums.cells[i]},
         {"area_ha", map.cell.gives_areas() ? Json(area_ha(map.cell, sums.sizes[i])) : Json()},
         {"percent_of_landscape", percent(sums.sizes[i], size)},
         {"percent_of_forest", each.is_forest() ? percent(sums.sizes[i], forest_size) : Json()}});
  }
  if (forest_cells == 0) result["warnings"] = {no_forest_warning};
  add_warnings_and_run(result, inputs.job, map);
  return result;
}

}  // namespace patchcensus::morphology
