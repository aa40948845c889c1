// After a restore, the trash is as it was at the backup, with items whose files have been collected
// since. The collector's first round takes those out (hold.h). A client who comes sooner waits
// here, so that it is offered nothing that is gone.
#pragma once

#include <vector>

#include "control/context.h"

namespace patchcensus {

class TrashReview {
 public:
  static constexpr int offload_threads = 1;

  explicit TrashReview(Context& context) : context_(context) {}

  // Replies once the live records show the reviewed trash, which is nearly always at once.
  // Problem::unavailable if that takes more than a few seconds.
  void wait(const Reply<>& reply);

 private:
  void review();
  void reply_to_all(const Result<>& outcome);

  Context& context_;
  uint64_t reviewed_generation_ = 0;  // A ledger of the first was never restored.
  bool is_reviewing_ = false;
  std::vector<Reply<>> waiting_;
};

}  // namespace patchcensus
