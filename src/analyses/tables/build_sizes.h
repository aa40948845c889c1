// Finds the whole patches on the rim of each pack, for every set of groups at once.
//
// It goes down the tree that the tables went up. What lies outside one half of a rectangle is the
// other half and the rectangle's own outside, folded onto that half's rim. A plain census under a
// random legend goes down beside it, and must agree before anything is stored.
#pragma once

#include "analyses/tables/table_plan.h"

namespace patchcensus::tables {

// Stores what the unit's parts need: the squares of `levels_below` - 1, or else its packs.
// False if the land is too close to noise. Requires: the unit is of the whole map.
[[nodiscard]] Result<bool> build_sizes(const IndexInputs& inputs, const TablePlan& plan,
                                       const Unit& unit, int levels_below, LeafWatch& watch);

}  // namespace patchcensus::tables
