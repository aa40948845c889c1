// Runs a command again in a new process, for when a library cannot recover from a passing error.
#pragma once

namespace patchcensus {

// Returns only if the command has been tried often enough, or names a pipe, which cannot be read or
// written twice. Requires: the command has failed, and has removed what it began to write.
void start_again(char** argv);

}  // namespace patchcensus
