// The order in which the collector looks at the store's folders.
//
// Nearly all of them are alive, and a sweep over them all can take hours. So a round ends when the
// next is due, and the sweep goes on from there. Folders that are new or known to be dead do not
// wait for it: they take every second turn.
//
// Each visit costs a listing. So a folder in which nothing was dead is *settled* until something in
// it is due. Only a few of those are visited in each round, for the sake of late writes.
#pragma once

#include <map>
#include <optional>

#include "control/garbage/garbage.h"

namespace patchcensus {

class Visits {
 public:
  void begin_round(const Inventory& inventory, size_t settled_ones = 0);

  [[nodiscard]] bool are_over() const { return pressing_.empty() && sweep_.empty(); }

  // Nothing once the round has had them all.
  [[nodiscard]] std::optional<Suspect> next();

  void settle(const Suspect& suspect, uint64_t due_clock_ms) {
    due_[suspect.folder()] = due_clock_ms;
  }

 private:
  void add_some_settled(std::vector<Suspect> settled, size_t count);

  // Both are taken from the back.
  std::vector<Suspect> pressing_;
  std::vector<Suspect> sweep_;

  bool is_sweeps_turn_ = false;
  std::string swept_last_;
  std::string settled_last_;
  std::map<std::string, uint64_t> due_;   // For each folder of the last inventory.
  std::set<std::string> purged_ids_;      // Likewise.
  std::set<std::string> listed_indexes_;  // Likewise.
};

}  // namespace patchcensus
