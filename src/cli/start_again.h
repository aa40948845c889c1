// Runs a command again in a new process, for when a library cannot recover from a passing error.
#pragma once

#include <string>

namespace patchcensus {

// Returns only if the command has been tried often enough, or has ended a stream.
// Requires: the command has failed, and has removed the files that it began to write.
void start_again(char** argv);

// A pipe can be read only once. So this copies a small input that is one, and returns the name of
// the copy, which a new process will get too. Any other path is returned as it is.
[[nodiscard]] std::string readable_again(const std::string& path);

}  // namespace patchcensus
