// What a worker's next life shall report if this one is killed.
//
// A lead cannot tell a worker that was killed for its memory from one that is only paused, so it
// counts no silence. Instead, a worker that is over its memory budget keeps a note on its disk of
// the failures to report. The note is removed when the danger has passed, so a worker that finds
// one as it starts has really died of it.
//
// A machine may also have less memory than that budget. So a task that has lost workers before gets
// a note too, which counts only if the kernel has since killed a process for lack of memory.
// A watchdog leaves no such count. So the note also counts if the worker was about to use up its
// machine's memory.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "engine/engine.h"

namespace patchcensus {

struct UnsentMessage {
  Lane lane = 0;
  std::string address;
  std::string bytes;
};

// The errors that such notes report. The test is true of both.
[[nodiscard]] Error killed_by_the_kernel(const std::string& worker_name);
[[nodiscard]] Error killed_over_budget(const std::string& worker_name);
[[nodiscard]] bool is_killed_over_budget(const Error& error);

[[nodiscard]] Error crashed_in(const std::string& region, const std::string& worker_name);

// Whether it is any of those.
[[nodiscard]] bool is_death_of_worker(const Error& error);

// Empty if there are no messages. With `kernel_kills`, it counts only once that number has grown.
[[nodiscard]] std::string encode_death_note(const std::vector<UnsentMessage>& messages,
                                            std::optional<uint64_t> kernel_kills = {});

// A note that is empty or was cut short has no messages.
[[nodiscard]] std::vector<UnsentMessage> decode_death_note(std::string_view note,
                                                           uint64_t kernel_kills = 0);

}  // namespace patchcensus
