// The census. Its passes for regions and for a labelled map have folders of their own.
#include "analyses/analysis.h"

#include "analyses/census/census_workload.h"
#include "analyses/labels/labels_workload.h"
#include "analyses/regions/across_borders.h"
#include "analyses/tables/look_up.h"
#include "analyses/whole/chosen_rows.h"
#include "analyses/whole/whole_patches.h"
#include "census/edit_options.h"
#include "census/region_rows.h"
#include "census/run_reference.h"
#include "paint/plain_painter.h"

namespace patchcensus {
namespace {

// How many times longer cells take if their cores are wanted, apart from the depth.
constexpr uint64_t cost_of_cores = 8;
constexpr uint64_t cost_of_measures = 64;

Result<Cost> check(const Job& job, std::span<const MapInfo> /*maps*/) {
  return Cost{(job.edge_depth > 0 ? cost_of_cores + job.edge_depth : 1) +
              (job.measures.needs.cells || job.crosses_borders() ? cost_of_measures : 0)};
}

OutputForms outputs(const Inputs& inputs) {
  const Job& job = inputs.job;
  const MapInfo& map = inputs.map->info();
  return {{patches_output, schema_of_table(inputs, patches_output)},
          {polygons_output, schema_of_table(inputs, polygons_output)},
          {links_output, link_schema(job.table_form(map))},
          {region_table_output, region_table_schema(job)},
          {labels_output, label_layout(job, map, inputs.block_side())}};
}

Result<PassPointer> open_pass(Inputs inputs, std::string_view carried) {
  if (auto earlier = pass_before_the_census(inputs, carried); !earlier || *earlier) return earlier;
  if (inputs.job.crosses_borders()) {
    if (!inputs.is_query && carried.empty()) return whole_areas_pass(inputs);
    if (inputs.is_query && !inputs.is_local) {
      return pass_of_query_across_borders(std::move(inputs), carried);
    }
  }
  if (inputs.job.measures.needs.whole_patches &&
      (carried.empty() || carried == after_whole_areas)) {
    inputs.job = inputs.job.for_scouting();
  }
  if (inputs.job.labels) return labels_pass(std::move(inputs), carried);
  TRY_ASSIGN(auto medians, MedianPass::open(inputs, carried));
  if (inputs.regions) {
    tables::AnsweredRegions stored = tables::look_up_regions(inputs);
    return regions_pass(std::move(inputs), std::move(medians), {}, std::move(stored));
  }
  if (PassPointer answered = tables::look_up_whole_map(inputs)) return answered;
  return std::make_shared<CensusPass>(std::move(inputs), std::move(medians));
}

bool has_one_pass(const Job& job) {
  if (const auto sieve = sieve_of(job); sieve && !sieve->fill) return false;
  return !job.crosses_borders() && !job.measures.needs.whole_patches && !job.labels &&
         job.median_variables().empty();
}

Result<ResultDocument> label_plainly(const Inputs& inputs, const RegionHooks& hooks,
                                     const PassListener& on_pass) {
  const CellSource& map = *inputs.map;
  if (inputs.regions) {
    TRY_ASSIGN(auto result, run_regions_by_reference(map, inputs.job, inputs.polygons, hooks));
    TRY_ASSIGN(result.json, document_without_regions(inputs));
    return result;
  }
  const uint64_t cells = inputs.frame().bounds.cell_count();
  const std::string no_region;
  CensusHooks of_map = hooks.of_region(no_region);
  of_map.progress = on_pass("Labeling", cells);
  TRY_ASSIGN(const Totals totals, run_reference(map, inputs.job, of_map));
  if (inputs.job.labels) {
    Outputs painted(inputs.outputs);
    const auto write = [&](const RasterFragment& some) {
      return painted.write(labels_output, some);
    };
    TRY(paint_plainly(map, inputs.job, label_layout(inputs.job, map.info()),
                      {write, on_pass("Painting", cells)}));
    TRY(painted.finish());
  }
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  return ResultDocument{report(totals, inputs.job, map.info(), absent)};
}

Result<ResultDocument> verify(Inputs inputs, const PassListener& on_pass) {
  TRY(find_whole_patches_plainly(inputs));
  LeafWatch unwatched;
  TaskOutput output(inputs, unwatched);
  TRY_ASSIGN(auto result, label_plainly(inputs, output.hooks(), on_pass));
  TRY_ASSIGN(OutputParts parts, output.finish());
  Outcome unused;
  TRY(inputs.complete_tables(parts, unused));
  return result;
}

}  // namespace

Analysis census_analysis() {
  return {.name = census_kind,
          .summary = "Labels every patch, and reports the metrics of each class and the landscape",
          .options = census_options(),
          .check = check,
          .outputs = outputs,
          .open_pass = open_pass,
          .has_one_pass = has_one_pass,
          .verify = verify};
}

}  // namespace patchcensus
