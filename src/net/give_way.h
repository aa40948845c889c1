// Lowers the priority of a thread once one piece of its work has computed for long. The kernel then
// gives nine tenths of the core to younger work, at once, and without the work having to ask.
//
// Only a privileged process can raise a priority again, so such a thread ends after that work.
#pragma once

#include <ctime>

#include "base/loop.h"

namespace patchcensus {

// For the thread that made it.
class GiveWay {
 public:
  // With zero, the thread never gives way.
  explicit GiveWay(Duration after);
  GiveWay(const GiveWay&) = delete;
  GiveWay& operator=(const GiveWay&) = delete;
  ~GiveWay();

  void on_new_work();
  [[nodiscard]] static bool has_happened();

 private:
  Duration after_;
  timer_t timer_{};
};

}  // namespace patchcensus
