// The transitions within each region. No patch is labeled, so it takes one pass.
#pragma once

#include "analyses/analysis.h"
#include "analyses/change/transitions.h"

namespace patchcensus {

// Refuses the options that are about patches.
[[nodiscard]] Result<> check_change_by_region(const Job& job);

[[nodiscard]] PassPointer change_by_region(Inputs inputs, Cost cost);

[[nodiscard]] std::string entry_of(const std::string& region, const Transitions& transitions,
                                   const MapInfo& map);

// The result, less its regions. `all` has every pair of classes that any region has.
[[nodiscard]] Result<Json> change_without_regions(const Inputs& inputs, const Transitions& all);

}  // namespace patchcensus
