#include "cli/local_region_table.h"

#include "census/region_job.h"
#include "census/region_rows.h"
#include "census/same_place.h"
#include "census/unlike_classes.h"
#include "cli/output_files.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "raster/vector/region_geometry.h"
#include "store/memory_store.h"

namespace patchcensus {

Result<ResultDocument> write_region_table(LocalRegionTable table, const JobOptions& options,
                                          int threads, Publication& publication) {
  Inputs& first = table.job.layers.front();
  const MapInfo& map = first.map->info();
  first.store = std::make_shared<MemoryStore>();
  if (!first.job.grid) {
    TRY_ASSIGN(GivenRegions given, options.regions.load(first.job, map, options.output_paths()));
    print_warnings(given.layer.warnings);
    TRY(check_same_place("regions", given.layer.crs, table.first_crs, map.crs_wkt));
    if (map.crs_wkt.empty()) given.layer.crs.clear();
    for (const auto& other : table.maps) {
      TRY(check_same_place("regions", given.layer.crs, map.crs_wkt, other->info().crs_wkt));
    }
    TRY(check_layer(given.layer, flawed_regions_of(first.job)));
    TRY_ASSIGN(PagedSet set, write_pages(*first.store, "pages/", given.layer, /*field=*/"",
                                         first.job.features(), /*threads=*/1));
    TRY_ASSIGN(table.job.pages, pages_on_the_map(std::move(set), first.job, map));
  }
  OutputFiles files(publication);
  TRY_ASSIGN(first.outputs[region_table_output], files.add(options.files().at(region_table_output),
                                                           region_table_schema(first.job), map));
  for (const LayerName& each : table.names) table.job.names.push_back(each.name);
  const PassPointer pass = region_table_pass(table.job);
  ProgressBar bar(pass->activity(), first.frame().bounds.cell_count());
  LeafWatch watch{.on_progress = bar.sink()};
  TRY_ASSIGN(Outcome outcome, pass->run_locally(threads, watch));
  for (const auto& each : table.maps) {
    TRY(each->check_unchanged());
    print_warnings(each->late_warnings());
  }
  TRY(files.finish());
  if (table.names.empty()) {
    describe_classes(table.maps[0]->info(), table.maps[0]->classes_met(), outcome.document["run"]);
    return ResultDocument{std::move(outcome.document)};
  }
  for (size_t i = 0; i < outcome.layers.size(); ++i) {
    Json run = Json::parse(outcome.layers[i].run);
    describe_classes(table.maps[i]->info(), table.maps[i]->classes_met(), run);
    outcome.layers[i].run = on_one_line(run);
  }
  return ResultDocument{
      Json::parse(document_of_layers(table.names, outcome.layers, Json::object()))};
}

}  // namespace patchcensus
