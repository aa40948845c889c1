#include "metrics/core_totals.h"

namespace patchcensus {

void CoreTotals::add_patch(const Patch& patch, bool keep_counts) {
  const double share = static_cast<double>(patch.core_size) / static_cast<double>(patch.size());
  patches += 1;
  add(patch_core_size, patch.core_size, patch, keep_counts);
  add(patch_core_share, static_cast<uint64_t>(share * core_share_scale), patch, keep_counts);
  add(patch_core_count, patch.cores, patch, keep_counts);
}

void CoreTotals::add_core(const Patch& core, bool keep_counts) {
  cores += 1;
  add(disjunct_size, core.size(), core, keep_counts);
}

void CoreTotals::operator+=(const CoreTotals& other) {
  patches += other.patches;
  cores += other.cores;
  for (size_t metric = 0; metric < core_metric_count; ++metric) {
    spreads[metric] += other.spreads[metric];
    for (const auto& [value, count] : other.counts[metric]) counts[metric][value] += count;
  }
}

void CoreTotals::add(CoreMetric metric, Uint128 value, const Patch& of, bool keep_counts) {
  spreads[metric].add(static_cast<Int128>(value), 1, of.size());
  if (keep_counts) counts[metric][value] += 1;
}

}  // namespace patchcensus
