// Maps are cut into shards of equal area, not of equal cost (journal/shared-shards.md).
//
// So all maps of one size have the same shards in the same pools, and a place's years lie on one
// worker. Areas are also known before the import, unlike costs. So the import's tasks go to the
// very pools that will own their packs, and the workers keep what they write. Such shards differ in
// cost, but every pool owns several, from all over the map, and a costly one gets more leaves.
#pragma once

#include <optional>

#include "exec/plan.h"

namespace patchcensus {

// About 275 G cells. The gaps of so large a map do not count as area, or most of its thousands of
// shards would be empty. It is never cut by cost, since reading it back takes minutes.
inline constexpr size_t least_packs_of_a_planet = 16'384;

// Without `cost_of`, unless it is a planet. `is_gap` says whether the map's source had nothing
// within a rectangle.
[[nodiscard]] WorkArea even_work_area(const Rect& map, Shape grain,
                                      std::function<bool(const Rect&)> is_gap);

[[nodiscard]] Shape grain_of_shards(const PlanSettings& plan);

// As Plan::leaf_for, in microseconds. Nothing if the map's shards depend on its manifest.
[[nodiscard]] std::optional<Part> leaf_at(const Rect& map, const Rect& place,
                                          const PlanSettings& plan);

}  // namespace patchcensus
