// A cluster on this machine that lasts only as long as the process that asked for it.
//
// That process may be killed, so it cleans up nothing itself. It leaves a *keeper* behind, in a
// session of its own, which waits on a pipe. The kernel closes the pipe however the process ends,
// and the keeper then ends the nodes and removes their folder. If the keeper is lost too, as when
// the power fails, the same user's next temporary cluster removes what is left.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace patchcensus {

// An empty folder for bring_cluster_up, in $TMPDIR or else in /var/tmp.
// Requires: this process has started no thread yet.
[[nodiscard]] Result<std::filesystem::path> make_temporary_cluster_dir();

}  // namespace patchcensus
