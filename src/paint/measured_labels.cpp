#include "paint/measured_labels.h"

namespace patchcensus {

MeasuredLabels::MeasuredLabels(Job job, std::vector<NamedLabel> known)
    : job_(std::move(job)), labels_(std::move(known)) {
  job_.filter = {};
  job_.metrics.clear();
  job_.measures.needs.links = job_.measures.needs.outlines = false;
  for (MeasureChoice::Item& item : job_.measures.items) item.summarized = false;
}

CensusHooks MeasuredLabels::hooks() {
  size_t column = 0;
  for (const MeasureChoice::Item& item : job_.measures.items) {
    if (item.measure == job_.painted_measure) break;
    column += all_measures()[item.measure].columns.size();
  }
  return {.patches = [this, column](PatchList patches) -> Result<> {
    for (size_t i = 0; i < patches.size(); ++i) {
      labels_.push_back({patches[i].first, patches.row(i)[column]});
    }
    return {};
  }};
}

double MeasuredLabels::label_of(Place patch) {
  if (!std::exchange(is_sorted_, true)) std::ranges::sort(labels_, {}, &NamedLabel::patch);
  const auto found = std::ranges::lower_bound(labels_, patch, {}, &NamedLabel::patch);
  return found != labels_.end() && found->patch == patch ? found->label : undefined;
}

Job only_the_painted_measure(Job job) {
  job.measures = {.needs = {.cells = true, .whole_patches = true}};
  job.measures.include(job.painted_measure, job.connectivity);
  if (!job.measures.needs.cores) job.edge_depth = 0;
  return job;
}

}  // namespace patchcensus
