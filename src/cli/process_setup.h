// Makes the program end in a documented way, whatever its descriptors and its limits are.
#pragma once

#include <string_view>

namespace patchcensus {

// For the start of main. From then on:
// - A write to stderr never fails. If it is full or closed, the text is lost.
// - No file that the program opens takes the number of a closed stdin, stdout or stderr.
// - A broken pipe and a file that outgrows its limit are errors, and no longer signals.
// - The paths in `argv` have "/" between their folders.
void set_up_process(char** argv);

inline constexpr std::string_view lack_of_memory =
    "patchcensus: There is not enough memory for this; allow more, or use fewer --threads.\n";

// Running out of memory or threads then removes unfinished outputs, and ends with status 1.
// Any other crash removes them too.
void end_cleanly_without_memory();

// Whether the descriptor was open when the program started.
[[nodiscard]] bool is_inherited(int descriptor);

// When the reader of a result has gone, as `head` does, a program ends quietly by SIGPIPE. This
// does so after it has removed unfinished outputs, unless that signal is ignored.
void end_if_pipe_is_broken(int error_number);

}  // namespace patchcensus
