// A very large map is cut into shards of equal area, not of equal cost.
//
// Costs are known only after the import, but areas before. So the import's tasks go to the very
// pools that will own their packs, and the workers keep what they write. That spares reading the
// whole map back from the store, which takes minutes for the planet. Such shards differ in cost,
// but every pool owns so many, from all over the map, that the pools do not.
#pragma once

#include "exec/plan.h"

namespace patchcensus {

// About 275 G cells.
inline constexpr size_t least_packs_for_even_shards = 16'384;

// `is_gap` says whether the map's source had nothing within a rectangle.
[[nodiscard]] WorkArea even_work_area(const Rect& map, Shape grain, const std::string& map_folder,
                                      std::function<bool(const Rect&)> is_gap);

}  // namespace patchcensus
