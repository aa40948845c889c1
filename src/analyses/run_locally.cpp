#include "analyses/run_locally.h"

#include "analyses/regions/region_workload.h"
#include "analyses/workloads.h"
#include "census/run_reference.h"
#include "paint/plain_painter.h"
#include "store/memory_store.h"

namespace patchcensus {

Result<ResultDocument> run_locally(Inputs inputs, int threads, const PassListener& on_pass) {
  inputs.is_local = true;
  inputs.store = std::make_shared<MemoryStore>();  // For what one pass leaves to the next.
  std::vector<std::string> entries(inputs.regions ? inputs.regions->size() : 0);
  std::atomic<size_t> count = 0;
  std::atomic<uint64_t> text_bytes = 0;
  inputs.sinks.entries = [&](uint32_t region, std::string entry) {
    ++count;
    entries[region] = std::move(entry);
    return check_result_bytes(text_bytes += entries[region].size());
  };

  Outcome outcome{.next_pass = ""};
  while (outcome.next_pass) {
    TRY_ASSIGN(const auto pass, open_pass(inputs, *outcome.next_pass));
    const uint64_t cells = pass->local_cuts(threads).bounds.cell_count();
    LeafWatch watch{.on_progress = on_pass ? on_pass(pass->activity(), cells) : nullptr};
    TRY_ASSIGN(Outcome of_pass, pass->run_locally(threads, watch));
    outcome.add(std::move(of_pass));
  }
  if (count != entries.size() || std::ranges::any_of(entries, &std::string::empty)) {
    return regions_lost_or_repeated();
  }
  return ResultDocument{std::move(outcome.document), std::move(entries)};
}

Result<ResultDocument> verify_locally(const Inputs& inputs, const std::vector<Region>& polygons,
                                      const PassListener& on_pass) {
  const CellSource& map = *inputs.map;
  const RegionHooks hooks{.patches = inputs.sinks.patches};
  if (inputs.regions) {
    TRY_ASSIGN(auto result, run_regions_by_reference(map, inputs.job, polygons, hooks));
    TRY_ASSIGN(result.json, document_without_regions(inputs));
    return result;
  }
  const uint64_t cells = inputs.frame().bounds.cell_count();
  const std::string no_region;
  CensusHooks of_map = hooks.of_region(no_region);
  of_map.progress = on_pass("Labeling", cells);
  TRY_ASSIGN(const Totals totals, run_reference(map, inputs.job, of_map));
  if (inputs.job.labels) {
    TRY(paint_plainly(map, inputs.job, label_layout(inputs.job, map.info()),
                      {inputs.sinks.fragments, on_pass("Painting", cells)}));
  }
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  return ResultDocument{report(totals, inputs.job, map.info(), absent)};
}

}  // namespace patchcensus
