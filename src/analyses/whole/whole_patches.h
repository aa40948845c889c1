// The passes that go before a census which needs to know whole patches: for the neighbours of a
// minimum mapping unit, for the patches at points, or for the column whole_area.
#pragma once

#include "analyses/whole/patch_tree.h"

namespace patchcensus {

// The pass after the one that left `carried`, or null once they are all done. `inputs` are then
// ready for the census, and `carried` is as if it had no passes before it.
[[nodiscard]] Result<PassPointer> pass_before_the_census(Inputs& inputs, std::string_view& carried);

// Readies the inputs in the same way for `verify`, by the plain labeler.
[[nodiscard]] Result<> find_whole_patches_plainly(Inputs& inputs);

}  // namespace patchcensus
