// Forest area density and clustering, as a map and as a summary. density.h defines them.
#include "analyses/density/density.h"
#include "analyses/forest.h"
#include "analyses/moving_window.h"
#include "analyses/tile_pass.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

std::string style_of_density(const Job& /*job*/, const MapInfo& /*map*/) {
  std::vector<ColourBand> bands;
  bands.reserve(density_classes.size() + 1);
  for (const DensityClass& each : density_classes) {
    bands.push_back({static_cast<double>(each.most), each.colour,
                     fmt::format("{} ({} to {}%)", each.name, each.least, each.most)});
  }
  bands.push_back({not_forest, "#e6e6e6", "not forest"});
  return style_of_bands(bands);
}

const Option forest = forest_option();
const Option side = side_option(/*is_required=*/true);
const Option measure{.name = "measure",
                     .type = one_of({"fad", "fac"}),
                     .help = "What the map and the five classes show: density or clustering.",
                     .fallback = "fad"};
const Option density{
    .name = "density",
    .type = flag(),
    .help = "A map with the percentage at each forest cell, and 101 at other cells with data.",
    .output = OutputKind::raster,
    .style = style_of_density};

DensityQuestion question_of(const Job& job) {
  return {job.get<std::set<Code>>(forest), job.get<int64_t>(side) / 2, job.get(measure) == "fac"};
}

// It reads cells where a census reads an index, and a wide window reads each several times.
Cost cost_of(const Job& job) {
  return {.per_cell = 20 + job.get<uint64_t>(side) / 25};
}

Result<Cost> check(const Job& job, std::span<const MapInfo> maps) {
  TRY(check_window_side(job.get<int64_t>(side), maps.front()));
  return cost_of(job);
}

Json result_of(const DensitySums& sums, const CellSize& cell) {
  const auto ratio = [](Uint128 part, Uint128 whole) {
    return whole == 0 ? Json() : Json(static_cast<double>(part) / static_cast<double>(whole));
  };
  DensitySums::Amount all_forest;
  for (const auto& of_class : sums.classes) all_forest += of_class;
  Json result{{"landscape",
               {{"cells", sums.with_data.cells},
                {"forest_cells", all_forest.cells},
                {"metrics",
                 {{"fad", ratio(sums.fad, all_forest.size)},
                  {"fac", ratio(sums.fac, all_forest.size)},
                  {"avcon", ratio(sums.fad, sums.with_data.size)}}}}}};
  for (size_t i = 0; i < density_classes.size(); ++i) {
    const auto& [cells, size] = sums.classes[i];
    result["density_classes"].push_back(
        {{"name", density_classes[i].name},
         {"from", density_classes[i].least},
         {"to", density_classes[i].most},
         {"cells", cells},
         {"area_ha", cell.gives_metres() ? Json(area_ha(cell, size)) : Json()},
         {"percent_of_forest", ratio(100 * size, all_forest.size)}});
  }
  if (all_forest.cells == 0) result["warnings"] = {no_forest_warning};
  return result;
}

class DensityPass final : public TilePass<DensitySums> {
 public:
  explicit DensityPass(const Inputs& inputs)
      : TilePass(inputs, cost_of(inputs.job)), asked_(question_of(inputs.job)) {}

 private:
  Result<> visit(const Rect& tile, DensitySums& sums, Outputs& outputs,
                 const TileProgress& /*progress*/) const override {
    if (const auto stored = inputs_.map->uniform_code(tile)) {
      const Code code = reclassed(inputs_.job.reclass, *stored);
      if (!asked_.forest.contains(code)) return visit_without_forest(tile, code, sums, outputs);
    }
    TRY_ASSIGN(const auto canvas, slide_over(inputs_, asked_, tile, sums));
    return outputs.wants(density.name) ? outputs.write(density.name, canvas) : Result<>();
  }

  // Much of a continent's map is sea.
  Result<> visit_without_forest(const Rect& tile, Code code, DensitySums& sums,
                                Outputs& outputs) const {
    for (int64_t row = tile.row; code != no_data && row < tile.end_row(); ++row) {
      sums.with_data.add(tile.cols, cell_size_in(inputs_.map->info(), row));
    }
    if (!outputs.wants(density.name)) return {};
    return outputs.write(density.name,
                         compress_uniform(tile, code == no_data ? no_density : not_forest,
                                          inputs_.raster_layout(ValueType::uint8, no_density)));
  }

  [[nodiscard]] Result<Json> report(const DensitySums& sums) const override {
    return result_of(sums, inputs_.map->info().cell);
  }

  DensityQuestion asked_;
};

Result<ResultDocument> verify(const Inputs& inputs, const PassListener& /*on_pass*/) {
  DensitySums sums;
  TRY_ASSIGN(const auto canvas,
             count_plainly(inputs, question_of(inputs.job), inputs.frame().bounds, sums));
  Outputs outputs(inputs.outputs);
  if (outputs.wants(density.name)) TRY(outputs.write(density.name, canvas));
  TRY(outputs.finish());
  ResultDocument result{result_of(sums, inputs.map->info().cell)};
  add_warnings_and_run(result.json, inputs.job, inputs.map->info());
  return result;
}

}  // namespace

Analysis density_analysis() {
  return {
      .name = "density",
      .summary = "Measures forest area density and clustering in a moving window",
      .options = with_common_options({forest, side, measure, density}),
      .check = check,
      .outputs =
          [](const Inputs& inputs) {
            return OutputForms{{density.name, inputs.raster_layout(ValueType::uint8, no_density)}};
          },
      .open_pass = [](const Inputs& inputs,
                      std::string_view) { return std::make_shared<DensityPass>(inputs); },
      .verify = verify};
}

}  // namespace patchcensus
