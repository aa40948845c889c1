// Finds the links between patches as late as it can, and holds as few of them as it can.
//
// A continent has hundreds of links for each cell of a seam, but few runs. So only the runs wait on
// a rim. Two are compared when the first of them leaves the band. The patches take turns, and one
// that has nothing outside the rectangle near it hands on all its links at the end of its turn.
//
// A patch that must wait gives up only the runs that lie two radii from the rim. So a link waits
// only between two patches that both cross the line at one radius, and those are few.
#pragma once

#include <functional>

#include "measuring/measured_part.h"

namespace patchcensus {

using FinalLinks = std::function<Result<>(std::span<const PatchLink>)>;

// `has_all_links` says of each entry whether it is closed, with nothing outside `rect` near it. All
// links of those go to `take`. What is left of the halo's bands and links is what must wait.
[[nodiscard]] Result<> search_links(MeasuredPart& part, const std::vector<bool>& has_all_links,
                                    const Rect& rect, const MeasureSet& measures,
                                    const FinalLinks& take);

}  // namespace patchcensus
