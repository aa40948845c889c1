#include "control/garbage/visits.h"

#include <algorithm>

#include "base/bytes.h"
#include "control/store_layout.h"

namespace patchcensus {
namespace {

bool is_said_to_be_dead(const Suspect& suspect, const Inventory& inventory) {
  const auto reported = inventory.reported_by_others.lower_bound(suspect.folder());
  return inventory.purged_ids.contains(suspect.id) ||
         (suspect.area != results_area && inventory.due_trash.contains(suspect.id)) ||
         (reported != inventory.reported_by_others.end() &&
          reported->starts_with(suspect.folder()));
}

}  // namespace

void Visits::begin_round(const Inventory& inventory) {
  pressing_.clear();
  sweep_.clear();
  std::vector<Suspect> dead;
  std::set<std::string> folders;
  for (const Suspect& suspect : inventory.suspects) {
    const bool is_new = !known_.empty() && !known_.contains(suspect.folder());
    // Only a closed upload is a suspect, so a new one is likely to be dead.
    if (is_said_to_be_dead(suspect, inventory) || (is_new && suspect.area == uploads_area)) {
      dead.push_back(suspect);
    } else {
      (is_new ? pressing_ : sweep_).push_back(suspect);
    }
    folders.insert(suspect.folder());
  }
  known_ = std::move(folders);
  // Some may never go, and must not keep the same others waiting in each round.
  const uint64_t first =
      checksum(std::to_string(inventory.clock_ms)) % std::max<size_t>(dead.size(), 1);
  std::rotate(dead.begin(), dead.begin() + static_cast<ptrdiff_t>(first), dead.end());
  pressing_.insert(pressing_.end(), dead.begin(), dead.end());

  std::ranges::sort(sweep_, std::greater(), &Suspect::folder);
  const auto swept =
      std::ranges::lower_bound(sweep_, swept_last_, std::greater(), &Suspect::folder);
  std::rotate(sweep_.begin(), swept, sweep_.end());
}

std::optional<Suspect> Visits::next() {
  is_sweeps_turn_ = pressing_.empty() || (!is_sweeps_turn_ && !sweep_.empty());
  std::vector<Suspect>& from = is_sweeps_turn_ ? sweep_ : pressing_;
  if (from.empty()) return std::nullopt;
  Suspect suspect = std::move(from.back());
  from.pop_back();
  if (is_sweeps_turn_) swept_last_ = suspect.folder();
  return suspect;
}

}  // namespace patchcensus
