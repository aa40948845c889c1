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

// They are taken from the back.
void go_on_after(const std::string& folder, std::vector<Suspect>& suspects) {
  std::ranges::sort(suspects, std::greater(),
                    [](const Suspect& each) { return std::tie(each.area, each.id, each.ending); });
  const auto done =
      std::ranges::find_if(suspects, [&](const Suspect& each) { return each.folder() <= folder; });
  std::rotate(suspects.begin(), done, suspects.end());
}

}  // namespace

void Visits::begin_round(const Inventory& inventory, size_t settled_ones) {
  pressing_.clear();
  sweep_.clear();
  // The ledger names only the last purges, so after many we may have missed some.
  constexpr int many_purges = 100;
  const auto earlier_purges = std::exchange(purged_ids_, inventory.purged_ids);
  const bool forgets = std::ranges::count_if(purged_ids_, [&](const auto& id) {
                         return !earlier_purges.contains(id);
                       }) >= many_purges;
  auto known = std::exchange(due_, {});
  for (const std::string& folder : std::exchange(listed_indexes_, inventory.listed_indexes)) {
    if (!listed_indexes_.contains(folder))
      known.erase(folder.substr(0, folder.find('/', indexes_area.size()) + 1));
  }
  std::vector<Suspect> dead;
  std::vector<Suspect> settled;
  for (const Suspect& suspect : inventory.suspects) {
    const auto before = known.find(suspect.folder());
    const bool is_new = !known.empty() && before == known.end();
    const uint64_t due_clock_ms = before == known.end() || forgets ? 0 : before->second;
    // Only a closed upload is a suspect, so a new one is likely to be dead.
    if (is_said_to_be_dead(suspect, inventory) || (is_new && suspect.area == uploads_area)) {
      dead.push_back(suspect);
      settle(suspect, 0);
    } else {
      std::vector<Suspect>& unsettled = is_new ? pressing_ : sweep_;
      (inventory.clock_ms < due_clock_ms ? settled : unsettled).push_back(suspect);
      settle(suspect, due_clock_ms);
    }
  }
  // Some may never go, and must not keep the same others waiting in each round.
  const uint64_t first =
      checksum(std::to_string(inventory.clock_ms)) % std::max<size_t>(dead.size(), 1);
  std::rotate(dead.begin(), dead.begin() + static_cast<ptrdiff_t>(first), dead.end());
  pressing_.insert(pressing_.end(), dead.begin(), dead.end());

  go_on_after(swept_last_, sweep_);
  add_some_settled(std::move(settled), settled_ones);
}

void Visits::add_some_settled(std::vector<Suspect> settled, size_t count) {
  count = std::min(count, settled.size());
  if (count == 0) return;
  go_on_after(settled_last_, settled);
  pressing_.insert(pressing_.begin(), settled.end() - static_cast<ptrdiff_t>(count), settled.end());
  settled_last_ = pressing_.front().folder();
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
