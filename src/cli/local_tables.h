// The stored tables of a map that was imported to a folder. They lie in a folder within that.
#pragma once

#include "analyses/inputs.h"

namespace patchcensus {

// What `import --to FOLDER --tables` does last. If it fails or is stopped, the map stays whole.
[[nodiscard]] Result<> build_local_tables(const std::string& folder, int threads);

// Lets the job use those of its map, if that has any.
void offer_local_tables(Inputs& inputs);

}  // namespace patchcensus
