// Shares a node's memory between users. It may be used from any thread.
//
// There is one rule: a user may not hold more than is left free. So one user can take at most half
// of the total, a second greedy user half of the rest, and there is always room for a newcomer.
// Network switches share their buffers in this way (Choudhury and Hahne, "Dynamic queue length
// thresholds for shared-memory packet switches", 1998).
//
// Likewise, a visitor who holds much must leave a sixteenth of the user's share to other visitors.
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
  [[nodiscard]] std::shared_ptr<void> take(const std::string& user, uint64_t bytes,
                                           const std::string& visitor = "");

  // What a user can get when nobody holds anything.
  [[nodiscard]] uint64_t most_per_user() const { return total_bytes_ / 2; }
  [[nodiscard]] uint64_t most_per_visitor() const { return most_per_user() - most_per_user() / 16; }

 private:
  struct Accounts;

  uint64_t total_bytes_;
  std::shared_ptr<Accounts> accounts_;
};

}  // namespace patchcensus
