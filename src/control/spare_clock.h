// Nothing can be dated while the clock's record is unreadable, and no reading may be guessed. An
// earlier one would offer what is half removed in the trash, and a later one would empty the trash.
// So each reading is written twice, and a node that cannot read the clock puts the spare back.
#pragma once

#include "control/context.h"

namespace patchcensus {

void set_clock(Transaction& transaction, const ClockRecord& clock);

class SpareClock {
 public:
  explicit SpareClock(Context& context) : context_(context) {}

  void on_poll();

 private:
  void put_back(const std::optional<Entry>& spare, Revision damaged);

  Context& context_;
  bool is_mending_ = false;
};

}  // namespace patchcensus
