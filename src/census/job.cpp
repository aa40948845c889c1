#include "census/job.h"

#include <algorithm>

#include "census/region_job.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

// About two million patches, of which hardly two have the same value. Only a
// census of regions keeps them all, since it finishes each region in one pass.
constexpr uint64_t max_median_cells = 1 << 28;

Result<> check_labels(const Job& job, const MapInfo& map) {
  if (job.labels == LabelWith::area && !map.cell.gives_metres()) {
    return fail(Problem::bad_input,
                "This map's patches have no area in hectares; use --label-with cells instead.");
  }
  constexpr uint64_t exact_in_a_double = uint64_t{1} << 53;
  if (job.labels == LabelWith::id && map.rect().cell_count() > exact_in_a_double) {
    return fail(Problem::bad_input,
                "This map has more cells than a raster can hold ids for; cut out a part of it.");
  }
  return {};
}

}  // namespace

void PatchFilter::make_gaps(const PatchBatch& batch, const CellSize& cell,
                            std::vector<uint32_t>& cells) const {
  cells.assign(batch.size, 0);
  if (!keeps_class(batch.code)) return;
  for (size_t i = 0; i < batch.size; ++i) {
    if (keeps_size(batch.at(i), cell)) cells[i] = batch.cells[i];
  }
}

std::vector<size_t> Job::median_measures() const {
  std::vector<size_t> numbers;
  if (metrics.empty()) return numbers;
  for (const Metric* metric :
       select_metrics(metrics, edge_depth > 0).value_or(std::vector<const Metric*>())) {
    if (!metric->median_of) continue;
    const bool follows_fragstats = metric_options.convention == Convention::fragstats;
    const size_t number = metric->median_of == measure_of(disjunct_size)
                              ? measure_of(in_convention(disjunct_size, follows_fragstats))
                              : *metric->median_of;
    if (metric->measure && !measures.has(*metric->measure)) continue;
    if (std::ranges::find(numbers, number) == numbers.end()) numbers.push_back(number);
  }
  return numbers;
}

Result<> check_job(const Job& job, const MapInfo& map) {
  if (job.window && !map.rect().contains(*job.window)) {
    return fail(Problem::bad_input,
                "The window {} reaches outside the map; keep it within {} columns and {} rows.",
                to_string(*job.window), map.shape.cols, map.shape.rows);
  }
  if (job.filter.min_area_ha > 0 && !map.cell.gives_metres()) {
    return fail(Problem::bad_input,
                "This map's cells cannot be measured, so its patches have no area in hectares; use "
                "--min-cells instead of --min-area.");
  }
  if (job.has_regions() && !job.median_measures().empty() && job.has_many_distinct_values(map) &&
      job.frame(map).bounds.cell_count() > max_median_cells) {
    return fail(Problem::bad_input,
                "{}, exact medians by region need memory for every patch; leave them out, or "
                "choose a window of at most {} cells.",
                map.cell.varies_by_row() ? "On a longitude/latitude map" : "For these metrics",
                max_median_cells);
  }
  TRY(check_region_options(job, map));
  return job.labels ? check_labels(job, map) : Result<>();
}

}  // namespace patchcensus
