// The definitions, word for word, for `verify`.
#include "analyses/density/density.h"
#include "analyses/moving_window.h"
#include "raster/vector/burned_source.h"

namespace patchcensus {
namespace {

struct Share {
  uint64_t part = 0;
  uint64_t whole = 0;

  void note(bool is_part) {
    part += is_part ? 1 : 0;
    ++whole;
  }
  [[nodiscard]] uint64_t percent() const {
    return whole == 0 ? 0 : (200 * part + whole) / (2 * whole);
  }
};

// FAD and FAC.
std::pair<uint64_t, uint64_t> percents_in(const Rect& window, const PlainRows& land,
                                          const std::set<Code>& forest) {
  Share cells;
  Share pairs;
  for (int64_t row = window.row; row < window.end_row(); ++row) {
    for (int64_t col = window.col; col < window.end_col(); ++col) {
      const Code code = land.code_at(col, row);
      if (code == no_data) continue;
      const bool is_forest = forest.contains(code);
      cells.note(is_forest);
      for (const Code next : {col + 1 < window.end_col() ? land.code_at(col + 1, row) : no_data,
                              row + 1 < window.end_row() ? land.code_at(col, row + 1) : no_data}) {
        if (next != no_data) pairs.note(is_forest && forest.contains(next));
      }
    }
  }
  return {cells.percent(), pairs.percent()};
}

// Gives the map of `rect`, and adds its cells to the sums. Those that `counted` lacks are left out.
Result<Canvas<uint8_t>> count(const Inputs& inputs, const DensityQuestion& asked, const Rect& rect,
                              const CellSource& counted, DensitySums& sums) {
  TRY_ASSIGN(const PlainRows land, PlainRows::around(inputs, rect, asked.reach));
  Cells middles;
  TRY(counted.read(rect, middles));
  Canvas<uint8_t> canvas{rect};
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint64_t cell_size = cell_size_in(inputs.map->info(), row);
    for (int64_t col = rect.col; col < rect.end_col(); ++col) {
      const Code code = reclassed(inputs.job.reclass, middles.code_at(col, row));
      if (code != no_data) sums.with_data.add(1, cell_size);
      uint8_t& value = canvas.values.emplace_back(code == no_data ? no_density : not_forest);
      if (!asked.forest.contains(code)) continue;
      const auto [fad, fac] = percents_in(grown({col, row, 1, 1}, asked.reach), land, asked.forest);
      value = asked.by_fac ? fac : fad;
      sums.fad += Uint128{fad} * cell_size;
      sums.fac += Uint128{fac} * cell_size;
      for (size_t i = 0; i < density_classes.size(); ++i) {
        if (value >= density_classes[i].least && value <= density_classes[i].most) {
          sums.classes[i].add(1, cell_size);
        }
      }
    }
  }
  return canvas;
}

Result<ResultDocument> count_by_region(const Inputs& inputs, const DensityQuestion& asked) {
  TRY(load_gdal());
  ResultDocument result;
  for (const Region& region : inputs.polygons) {
    const BurnedSource burned(*inputs.map, region, inputs.job.reclass);
    const Rect box = intersect(burned.box(), inputs.frame().bounds);
    DensitySums sums;
    if (!box.empty()) TRY(count(inputs, asked, box, burned, sums));
    result.regions.push_back(entry_of(region.name, sums, inputs.map->info().cell));
  }
  ClassesSeen seen;
  for (const PlacedPolygon& polygon : inputs.regions->placed_polygons()) {
    TRY(seen.look_at_all(inputs, polygon.box));
  }
  TRY_ASSIGN(result.json, rest_of_result(inputs, asked, seen));
  return result;
}

}  // namespace

Result<ResultDocument> count_plainly(const Inputs& inputs, const DensityQuestion& asked) {
  const Rect bounds = inputs.frame().bounds;
  DensitySums sums;
  Outputs outputs(inputs.outputs);
  if (!inputs.regions || outputs.wants(density_output)) {
    TRY_ASSIGN(const auto canvas, count(inputs, asked, bounds, *inputs.map, sums));
    if (outputs.wants(density_output)) TRY(outputs.write(density_output, canvas));
    TRY(outputs.finish());
  }
  if (inputs.regions) return count_by_region(inputs, asked);
  ClassesSeen seen;
  TRY(seen.look_at_all(inputs, bounds));
  ResultDocument result{summary_of(sums, inputs.map->info().cell)};
  TRY(warn_of_absent_classes(inputs, asked.forest, seen, result.json));
  add_warnings_and_run(result.json, inputs.job, inputs.map->info());
  return result;
}

}  // namespace patchcensus
