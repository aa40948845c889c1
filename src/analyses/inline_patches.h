// A query stores nothing, so its table of patches comes in its result: as the text of the CSV file.
#pragma once

#include "analyses/inputs.h"

namespace patchcensus {

inline constexpr const char* inline_patches_key = "patches_csv";

// As run_locally on one thread. If the job asks for the table, the result has it.
[[nodiscard]] Result<ResultDocument> run_with_inline_patches(Inputs inputs, LeafWatch& watch);

}  // namespace patchcensus
