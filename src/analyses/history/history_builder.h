// Builds the history of a series (history/history_format.h), in two passes.
//
// The first is one task, which samples the maps and may decide against a history. In the second,
// each leaf writes the histories of its packs, and the root then writes the pages and the head.
// A task holds one manifest and one pack at a time, and reads past the worker's caches.
#pragma once

#include "analyses/index_builders.h"

namespace patchcensus {

// Of `inputs.maps` it needs only the first.
[[nodiscard]] Result<std::shared_ptr<const Workload>> open_history_builder(IndexInputs inputs);

}  // namespace patchcensus
