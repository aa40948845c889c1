// Finds the links between patches as late as it can, and holds as few of them as it can.
//
// A continent has hundreds of links for each cell of a seam, but few runs. So only the runs wait on
// a rim. Two are compared when the first of them leaves the band, which it does once the rectangle
// holds all that is near it. A link is final as soon as either patch has no run left, and is then
// handed on in the middle of the search. So no tile and no seam has too many.
#pragma once

#include <functional>

#include "measuring/measured_part.h"

namespace patchcensus {

using FinalLinks = std::function<Result<>(std::span<const PatchLink>)>;

// `has_all_links` says of each entry whether it is closed, with nothing outside `rect` near it. All
// links of those go to `take`. If `is_last`, every entry is such. What is left of the halo's bands
// and links is what must wait.
[[nodiscard]] Result<> search_links(MeasuredPart& part, const std::vector<bool>& has_all_links,
                                    const Rect& rect, bool is_last, const MeasureSet& measures,
                                    const FinalLinks& take);

}  // namespace patchcensus
