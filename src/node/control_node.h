// Puts a control node together from its parts.
#pragma once

#include <filesystem>

#include "node/config.h"

namespace patchcensus {

// Returns after SIGTERM or SIGINT. `local_dir` is the local cluster's folder, or empty.
[[nodiscard]] Result<> run_control_node(const Config& config,
                                        const std::filesystem::path& local_dir, bool is_rehearsal);

}  // namespace patchcensus
