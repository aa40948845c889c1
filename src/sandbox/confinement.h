// Has the kernel take from this process, for good, all that a sandbox does not need.
#pragma once

#include <string>
#include <vector>

namespace patchcensus {

// Afterwards it can read only those files and folders (Landlock). It can write no file, make no
// socket, start no program and touch no other process (seccomp). Returns the names of those two
// that this kernel lacks, or "". Requires: the process has one thread.
[[nodiscard]] std::string confine_process(const std::vector<std::string>& readable);

}  // namespace patchcensus
