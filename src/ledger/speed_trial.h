// Tells a slow member of the ledger from a busy machine.
//
// In each *lap*, all members are asked one small thing at the same moment. A member loses it if it
// takes several times as long as the quickest majority. On a busy machine every member loses some,
// so only one that loses nearly all is slow (journal/slow-ledger-and-store.md).
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/loop.h"

namespace patchcensus {

class SpeedTrial {
 public:
  static constexpr Duration quick_enough = std::chrono::milliseconds(20);

  explicit SpeedTrial(size_t members) : laps_lost_(members) {}

  // A member that is down has no time. It is not slow, and nor is one that the majority then needs.
  void add_lap(const std::vector<std::optional<Duration>>& times) {
    ++laps_;
    for (size_t member = 0; member < times.size(); ++member) {
      if (times[member] <= quick_enough) continue;
      const auto is_far_quicker = [&](const auto& time) {
        return time && 4 * *time < times[member];
      };
      if (std::ranges::count_if(times, is_far_quicker) > std::ssize(times) / 2)
        ++laps_lost_[member];
    }
  }

  [[nodiscard]] bool is_over() const {
    const int most_lost = std::ranges::max(laps_lost_);
    return most_lost >= laps_to_lose || laps_ - most_lost >= laps_to_pass;
  }

  // Requires: it is over. Two of five may be slow, and need not have lost the very same laps.
  [[nodiscard]] bool is_slow(size_t member) const {
    return laps_ - laps_lost_[member] < laps_to_pass;
  }

 private:
  static constexpr int laps_to_lose = 14;
  static constexpr int laps_to_pass = 4;

  int laps_ = 0;
  std::vector<int> laps_lost_;
};

}  // namespace patchcensus
