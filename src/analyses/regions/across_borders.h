// Effective mesh size across borders (Moser and others, 2007) weighs each cell of a region by the
// area of its whole patch, which may reach far outside the region.
//
// So a census of the whole landscape goes first, cut just as the census of the regions is. Its
// areas go down the tree, and each leaf adds them up under each region's mask.
//
// A query has no store in which to keep that tree. Its regions' shares climb a tree of the land
// round them instead (weighing_pass.cpp). Landmarks spare small regions even that
// (census/landmarks.h).
#pragma once

#include "analyses/regions/region_workload.h"

namespace patchcensus {

// What the first pass leaves as its Outcome::next_pass.
inline constexpr std::string_view after_whole_areas = "areas";

[[nodiscard]] std::shared_ptr<const LocalWorkload> whole_areas_pass(const Inputs& inputs);

// A lead's step, and then a leaf's, in the census of the regions.
[[nodiscard]] Result<> hand_down_whole_areas(const Inputs& inputs, const std::vector<Part>& parts);
[[nodiscard]] Result<WholeSums> sum_across_borders(const Inputs& inputs, const Rect& leaf,
                                                   std::span<const PlacedPolygon> near_the_leaf,
                                                   const std::function<bool()>& abandoned);

// For a query in parts.
[[nodiscard]] Result<std::shared_ptr<const LocalWorkload>> pass_of_query_across_borders(
    Inputs inputs, std::string_view carried);

// If such a query has no layers and carries this, its one layer's `document` is the encoded
// landmarks of the packs that meet `focus`.
[[nodiscard]] std::string asking_for_landmarks(const Rect& landscape, const Rect& focus);

}  // namespace patchcensus
