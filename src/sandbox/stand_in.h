// A thread that reads a file for its sandbox cannot watch that sandbox, and the read may never
// return. So another thread stands in for it meanwhile.
#pragma once

#include <functional>
#include <memory>

#include "base/loop.h"

namespace patchcensus {

// While it lives, that other thread calls `look` about once in each period. So `look` may use
// whatever the thread that made it leaves alone for that long.
class StandIn {
 public:
  static constexpr Duration period = std::chrono::milliseconds(100);

  explicit StandIn(std::function<void()> look);
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;
  ~StandIn();  // Waits for a look that is under way.

 private:
  struct Duty;
  struct Duties;

  std::shared_ptr<Duty> duty_;
};

}  // namespace patchcensus
