#include "analyses/run_locally.h"

#include "analyses/regions/region_workload.h"
#include "store/memory_store.h"

namespace patchcensus {

Result<ResultDocument> run_locally(Inputs inputs, int threads, const PassListener& on_pass) {
  LeafWatch watch;
  return run_locally(std::move(inputs), threads, watch, on_pass);
}

Result<ResultDocument> run_locally(Inputs inputs, int threads, LeafWatch& watch,
                                   const PassListener& on_pass) {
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
    TRY_ASSIGN(const auto pass, analysis_of(inputs.job).open_pass(inputs, *outcome.next_pass));
    if (on_pass) {
      watch.on_progress = on_pass(pass->activity(), pass->local_cuts(threads).bounds.cell_count());
    }
    TRY_ASSIGN(Outcome of_pass, pass->run_locally(threads, watch));
    outcome.add(std::move(of_pass));
  }
  if (count != entries.size() || std::ranges::any_of(entries, &std::string::empty)) {
    return regions_lost_or_repeated();
  }
  return ResultDocument{std::move(outcome.document), std::move(entries)};
}

}  // namespace patchcensus
