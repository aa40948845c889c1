#include "analyses/density/density.h"

#include "analyses/regions/region_workload.h"

namespace patchcensus {

void DensitySums::add(const DensitySums& other) {
  with_data += other.with_data;
  for (size_t i = 0; i < classes.size(); ++i) classes[i] += other.classes[i];
  fad += other.fad;
  fac += other.fac;
}

void DensitySums::write(Writer& out) const {
  const auto put = [&](const Amount& amount) {
    out.number(amount.cells);
    out.wide_number(amount.size);
  };
  put(with_data);
  std::ranges::for_each(classes, put);
  out.wide_number(fad);
  out.wide_number(fac);
}

DensitySums DensitySums::read(Reader& in) {
  DensitySums sums;
  sums.with_data = {in.number(), in.wide_number()};
  for (Amount& amount : sums.classes) amount = {in.number(), in.wide_number()};
  sums.fad = in.wide_number();
  sums.fac = in.wide_number();
  return sums;
}

// The classes' shares are metrics too, so that every table of metrics has them.
Json summary_of(const DensitySums& sums, const CellSize& cell) {
  const auto ratio = [&](Uint128 part, Uint128 whole) {
    return whole == 0 || cell.spoiled.shares
               ? Json()
               : Json(static_cast<double>(part) / static_cast<double>(whole));
  };
  const auto hectares = [&](Uint128 size) {
    return cell.gives_areas() ? Json(area_ha(cell, size)) : Json();
  };
  DensitySums::Amount forest;
  for (const auto& of_class : sums.classes) forest += of_class;
  Json metrics{{"fad", ratio(sums.fad, forest.size)},
               {"fac", ratio(sums.fac, forest.size)},
               {"avcon", ratio(sums.fad, sums.with_data.size)},
               {"forest_ha", hectares(forest.size)}};
  Json classes = Json::array();
  for (size_t i = 0; i < density_classes.size(); ++i) {
    const auto& [cells, size] = sums.classes[i];
    const Json percentage = ratio(100 * size, forest.size);
    metrics[density_classes[i].name] = percentage;
    classes.push_back({{"name", density_classes[i].name},
                       {"from", density_classes[i].least},
                       {"to", density_classes[i].most},
                       {"cells", cells},
                       {"area_ha", hectares(size)},
                       {"percent_of_forest", percentage}});
  }
  return {{"landscape",
           {{"cells", sums.with_data.cells}, {"forest_cells", forest.cells}, {"metrics", metrics}}},
          {"density_classes", classes}};
}

std::string entry_of(const std::string& region, const DensitySums& sums, const CellSize& cell) {
  Json entry{{"region", region}};
  entry.update(summary_of(sums, cell));
  return on_one_line(entry);
}

Result<Json> rest_of_result(const Inputs& inputs, const DensityQuestion& asked,
                            const ClassesSeen& seen) {
  Json result = Json::object();
  TRY(warn_of_absent_classes(inputs, asked.forest, seen, result));
  add_warnings_and_run_of_regions(inputs, result);
  return result;
}

}  // namespace patchcensus
