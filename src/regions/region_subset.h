// The regions that one task needs, with only those vertices that matter to its rectangle.
//
//       a--b--c--d              a--------d       A vertex is left out if it and both its neighbours
//       |  +---+ |              |  +---+ |       lie beyond the same side of the rectangle. That
//       |  | f-+-e      ->      |  | f-+-e       moves no edge that a row's centre line crosses
//       |  +-|-+                |  +-|-+         within the rectangle, so every mask stays the same
//       h----g                  h----g           to the last cell, which clipping would not ensure.
#pragma once

#include "regions/region_set.h"

namespace patchcensus {

// `placed_polygons` are some of the set's, in its order, and have polygons. Their masks stay true
// within `rect`.
[[nodiscard]] std::string encode_subset(const RegionSet& set,
                                        std::span<const PlacedPolygon> placed_polygons,
                                        const Rect& rect);

// An error's message is a phrase that can follow the object's name.
[[nodiscard]] Result<RegionSet> decode_subset(std::string_view bytes, const Rect& window);

}  // namespace patchcensus
