// Whose job starts next.
//
// Among jobs of one kind, a free slot goes to the user who has the fewest running, then to the one
// whose last start is longest ago, and there to the oldest job. So users take turns, however many
// jobs each has queued. There are twice `slots` in all, and a user may not hold more than are left
// free. So one user gets `slots`, and not even very long jobs keep the next one out.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ledger/key_value.h"

namespace patchcensus {

struct Contender {
  std::string_view job_id;
  std::string_view user;
  Revision created = absent;
  bool running = false;
};

class FairShare {
 public:
  // The id of the job to start now, if there is room for any. That counts as its user's turn.
  [[nodiscard]] std::optional<std::string> take_next(std::span<const Contender> jobs,
                                                     uint32_t slots);

 private:
  std::map<std::string, uint64_t, std::less<>> last_turn_;
  uint64_t turns_ = 0;
};

// The order in which jobs will start if users take turns and nobody else comes.
class QueueOrder {
 public:
  explicit QueueOrder(std::span<const Contender> jobs);

  // 1 is next. The job need not be one of those given. The time grows with the number of users.
  [[nodiscard]] uint64_t place_of(const Contender& job) const;

 private:
  // Jobs that were committed in one batch start in the order of their ids.
  using Age = std::pair<Revision, std::string>;

  std::map<std::string, std::vector<Age>, std::less<>> by_user_;  // The oldest first.
};

}  // namespace patchcensus
