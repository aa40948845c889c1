// Lowers the priority of a thread once one piece of its work has computed for long. The kernel then
// gives nine tenths of the core to younger work, at once, and without the work having to ask.
//
// Only a privileged process can raise a priority again, so such a thread ends after that work.
#pragma once

#include "base/loop.h"

namespace patchcensus {

// If this thread has a GiveWay, its present work gives way after this much more processor time.
void give_way_only_after(Duration processor_time);

// For the thread that made it.
class GiveWay {
 public:
  // With zero, the thread never gives way.
  explicit GiveWay(Duration after);
  GiveWay(const GiveWay&) = delete;
  GiveWay& operator=(const GiveWay&) = delete;
  ~GiveWay();

  void on_new_work() const { give_way_only_after(after_); }
  [[nodiscard]] static bool has_happened();

 private:
  Duration after_;
};

}  // namespace patchcensus
