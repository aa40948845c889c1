// Shares a node's memory between users. It may be used from any thread.
//
// There is one rule: a user may not hold more than is left free. So one user can take at most half
// of the total, a second greedy user half of the rest, and there is always room for a newcomer.
// Network switches share their buffers in this way (Choudhury and Hahne, "Dynamic queue length
// thresholds for shared-memory packet switches", 1998).
#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace patchcensus {

class Quota {
 public:
  explicit Quota(uint64_t total_bytes);

  // Null if the rule forbids it. Dropping the last copy gives the bytes back, and is safe even
  // after the quota has been destroyed.
  [[nodiscard]] std::shared_ptr<void> take(const std::string& user, uint64_t bytes);

  // What a user can get when nobody holds anything.
  [[nodiscard]] uint64_t most_per_user() const { return total_bytes_ / 2; }

 private:
  struct Accounts;

  uint64_t total_bytes_;
  std::shared_ptr<Accounts> accounts_;
};

}  // namespace patchcensus
