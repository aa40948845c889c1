// A code that the user gives, in an edit or in a mask's rule, may be one from before the map's
// import. If that would change the result, it is refused.
#pragma once

#include "describe/map_classes.h"

namespace patchcensus {

// For the classes of edits, to which `rules` are applied next.
[[nodiscard]] Result<> check_new_classes(const std::set<Code>& codes, const Reclass& rules,
                                         const MapClasses& map);

// `rule` leads the values to keep to a class, and all others to no-data. A range is read both in
// the mask's codes and in its source's values. It must keep the same cells, or none of the source.
// Only a range between the numbers 1, 2, 3 and so on that the import gave is always about those.
[[nodiscard]] Result<> check_rule_of_mask(const Reclass& rule, const MapClasses& mask);

}  // namespace patchcensus
