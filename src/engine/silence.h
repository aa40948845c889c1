// Decides when a silent server is down.
//
// A lane's thread pings its server at a steady rate. The loop's thread
// looks at regular ticks whether anything has come. It counts ticks and not seconds, so time during
// which our own process stood still is never held against a server.
#pragma once

#include <cstdint>

#include "base/loop.h"

namespace patchcensus {

struct Vigilance {
  Duration ping_period;
  Duration tick;
};

// Control nodes choose the lanes for jobs, so they must know first. Workers are many, and their
// pings are most of what an idle cluster costs.
[[nodiscard]] Vigilance vigilance_of(bool control);

// The next multiple of `period` on the machine's clock. Waking an idle core costs more than a ping
// does, so the processes of one machine all wake together.
[[nodiscard]] Instant next_beat(Instant now, Duration period);

class SilenceJudge {
 public:
  // Whether the server is down. `signs_of_life` is a count that grows whenever it is heard, and
  // `late` says that this tick came much later than planned, and `lag_ticks` how long its answers
  // have been taking. Our pings wait behind `unechoed_bytes` of our own messages.
  [[nodiscard]] bool tick(uint64_t signs_of_life, bool late, int lag_ticks,
                          uint64_t unechoed_bytes);

 private:
  uint64_t signs_of_life_ = 0;
  int silent_ticks_ = 0;
};

}  // namespace patchcensus
