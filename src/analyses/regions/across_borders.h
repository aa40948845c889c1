// Effective mesh size across borders (Moser and others, 2007) weighs each cell of a region by the
// area of its whole patch, which may reach far outside the region.
//
// So a census of the whole landscape goes first, cut just as the census of the regions is. Its
// areas go down the tree, and each leaf adds them up under each region's mask.
#pragma once

#include "analyses/regions/region_workload.h"

namespace patchcensus {

// What the first pass leaves as its Outcome::next_pass.
inline constexpr std::string_view after_whole_areas = "areas";

[[nodiscard]] std::shared_ptr<const LocalWorkload> whole_areas_pass(const Inputs& inputs);

// A lead's step, and then a leaf's, in the census of the regions.
[[nodiscard]] Result<> hand_down_whole_areas(const Inputs& inputs, const std::vector<Part>& parts);
[[nodiscard]] Result<std::map<uint32_t, SumsAcrossBorders>> sum_across_borders(
    const Inputs& inputs, const Rect& leaf, std::span<const PlacedPolygon> near_the_leaf,
    const std::function<bool()>& abandoned);

}  // namespace patchcensus
