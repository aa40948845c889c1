// Builds a pack's fold or chips within a limit on memory.
//
// What a build takes depends on how the pack's patches touch, and no estimate bounds that: specks
// of a few cells took 1.5 GB, where a city takes 110 MB. So the build is stopped at the limit, and
// the file then only says that the pack has no index. Jobs label its cells, as they do for noise.
#pragma once

#include "base/result.h"
#include "grid/cells.h"
#include "grid/map_info.h"

namespace patchcensus {

// As much as a task may hold by default.
inline constexpr uint64_t most_bytes_to_build_index = uint64_t{384} << 20;

// These take and require what build_fold does. A build counts with the process's tasks
// (base/memory_meter.h), and is Problem::unavailable if they leave it no room just now.
[[nodiscard]] Result<std::string> fold_within_limit(Cells cells, const MapInfo& map,
                                                    uint64_t identity);
[[nodiscard]] Result<std::string> chips_within_limit(const Cells& cells, const MapInfo& map,
                                                     uint64_t identity);

}  // namespace patchcensus
