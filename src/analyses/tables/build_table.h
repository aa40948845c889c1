#pragma once

#include "analyses/tables/table_plan.h"

namespace patchcensus::tables {

// The stored object of one unit, whose parts are the squares of `levels_below` - 1, or the cells if
// that is zero. Empty if the level above will not look for it: a region that covers a square takes
// the whole map's table of it.
[[nodiscard]] Result<std::string> build_table(const IndexInputs& inputs, const TablePlan& plan,
                                              const BuildSettings& settings, const Unit& unit,
                                              int levels_below, const LeafWatch& watch);

}  // namespace patchcensus::tables
