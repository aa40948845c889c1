// The order in which the collector looks at the store's folders.
//
// Nearly all of them are alive, and a sweep over them all can take hours. So a round ends when the
// next is due, and the sweep goes on from there. Folders that are new or known to be dead do not
// wait for it: they take every second turn.
#pragma once

#include <optional>
#include <set>

#include "control/garbage/garbage.h"

namespace patchcensus {

class Visits {
 public:
  void begin_round(const Inventory& inventory);

  // Nothing once the round has had them all.
  [[nodiscard]] std::optional<Suspect> next();

 private:
  // Both are taken from the back.
  std::vector<Suspect> pressing_;
  std::vector<Suspect> sweep_;

  bool is_sweeps_turn_ = false;
  std::string swept_last_;
  std::set<std::string> known_;  // The folders of the last inventory.
};

}  // namespace patchcensus
