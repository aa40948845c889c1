// Whether two legends may be of one scheme of classes.
//
//     1 Crop   2 Forest          They conflict if a code has two names,
//     1 Built  2 Crop  3 Forest  or if a name has no code in common.
//
// Case, spaces and punctuation do not count, and nor do names that say nothing, such as "Class 3".
#pragma once

#include "grid/map_info.h"

namespace patchcensus {

// For each code in doubt, a phrase such as "2 is 'Forest' in one and 'Crop' in the other".
[[nodiscard]] std::map<Code, std::string> conflicts_between(const Legend& one, const Legend& other);

// Adds a tile's legend to those of the tiles before it. Gives a phrase if they conflict.
[[nodiscard]] std::string add_legend_of_tile(const Legend& more, Legend& all);
[[nodiscard]] tl::unexpected<Error> tiles_conflict(std::string_view phrase);

}  // namespace patchcensus
