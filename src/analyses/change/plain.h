// The slow, obvious twin of a change job. Its memory follows the number of patches.
#pragma once

#include "analyses/analysis.h"

namespace patchcensus {

[[nodiscard]] Result<ResultDocument> compare_plainly(const Inputs& inputs,
                                                     const PassListener& on_pass);

}  // namespace patchcensus
