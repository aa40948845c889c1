// All that is kept of one class's core areas. Most patches have none, and are not counted here.
#pragma once

#include <array>
#include <map>

#include "grid/patch.h"
#include "metrics/spread.h"

namespace patchcensus {

// Three of each patch, and the size of each disjunct core.
enum CoreMetric { patch_core_size, patch_core_share, patch_core_count, disjunct_size };
inline constexpr size_t core_metric_count = 4;

// By DCORE, landscapemetrics means the number of a patch's cores and not the area of each.
[[nodiscard]] constexpr CoreMetric in_convention(CoreMetric metric, bool follows_fragstats) {
  return metric == disjunct_size && !follows_fragstats ? patch_core_count : metric;
}

inline constexpr double core_share_scale = 0x1p52;

struct CoreTotals {
  uint64_t patches = 0;  // That have a core.
  uint64_t cores = 0;    // A core may close before its patch does.
  std::array<Spread, core_metric_count> spreads;
  std::array<std::map<Uint128, uint64_t>, core_metric_count> counts;  // Kept only for medians.

  void add_patch(const Patch& patch, bool keep_counts);
  void add_core(const Patch& core, bool keep_counts);
  void operator+=(const CoreTotals& other);
  bool operator==(const CoreTotals&) const = default;

 private:
  void add(CoreMetric metric, Uint128 value, const Patch& of, bool keep_counts);
};

}  // namespace patchcensus
