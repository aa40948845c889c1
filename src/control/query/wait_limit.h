// How long a queue may be, in time. The first limit is long, so that a burst gets through. Once
// that is passed, the short one holds until nothing has been refused for a while. So a lasting
// overload is served as quickly as a usual load (journal/bounded-queues.md).
#pragma once

#include "base/loop.h"

namespace patchcensus {

class WaitLimit {
 public:
  WaitLimit(Duration in_a_burst, Duration when_overloaded)
      : in_a_burst_(in_a_burst), when_overloaded_(when_overloaded) {}

  [[nodiscard]] bool is_overloaded(Instant now) const { return now < overloaded_until_; }

  [[nodiscard]] bool refuses(Duration wait, Instant now) {
    if (wait <= (is_overloaded(now) ? when_overloaded_ : in_a_burst_)) return false;
    overloaded_until_ = now + std::chrono::seconds(2);
    return true;
  }

 private:
  Duration in_a_burst_;
  Duration when_overloaded_;
  Instant overloaded_until_ = Instant::min();
};

}  // namespace patchcensus
