// What a worker's next life shall report if this one is killed.
//
// A lead cannot tell a worker that was killed for its memory from one that is only paused, so it
// counts no silence. Instead, a worker that is over its memory budget keeps a note on its disk of
// the failures to report. The note is removed when the danger has passed, so a worker that finds
// one as it starts has really died of it.
#pragma once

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

// The error that such a note reports.
[[nodiscard]] Error killed_over_budget(const std::string& worker_name);
[[nodiscard]] bool is_killed_over_budget(const Error& error);

[[nodiscard]] Error crashed_in(const std::string& region, const std::string& worker_name);

// Whether it is either of those two.
[[nodiscard]] bool is_death_of_worker(const Error& error);

// Empty if there are no messages.
[[nodiscard]] std::string encode_death_note(const std::vector<UnsentMessage>& messages);

// A note that is empty or was cut short has no messages.
[[nodiscard]] std::vector<UnsentMessage> decode_death_note(std::string_view note);

}  // namespace patchcensus
