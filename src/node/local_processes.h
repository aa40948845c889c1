// Finds and ends the processes of a local cluster's nodes.
//
// Each carries its node's folder in its environment, and is known by that and not by a stored pid.
// So a recycled pid is never signalled, and nothing is missed that an interrupted command started.
// The cluster's folder is there by its path and by its inode, as it may be moved while they run.
#pragma once

#include <sys/types.h>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

// The entries for the environment of a node's first process.
[[nodiscard]] std::vector<std::string> node_badge(const std::filesystem::path& nodes_dir,
                                                  const std::string& name);

// Whether some node was started in this folder under a path that now leads elsewhere, or in another
// folder that had this path.
[[nodiscard]] bool has_moved_beneath_its_nodes(const std::filesystem::path& nodes_dir);

// By name, the nodes whose first process lives: that process, and then its children.
using RunningNodes = std::map<std::string, std::vector<pid_t>>;
[[nodiscard]] RunningNodes running_nodes(const std::filesystem::path& nodes_dir);

[[nodiscard]] bool has_ended(pid_t pid);

// Returns once the chosen nodes have no processes, be they running, stopped or orphaned.
[[nodiscard]] Result<> end_nodes(const std::filesystem::path& nodes_dir,
                                 const std::function<bool(const std::string& name)>& chosen);

}  // namespace patchcensus
