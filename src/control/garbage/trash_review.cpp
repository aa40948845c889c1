#include "control/garbage/trash_review.h"

#include "control/garbage/hold.h"

namespace patchcensus {
namespace {

constexpr Duration longest_wait = std::chrono::seconds(3);

}  // namespace

void TrashReview::wait(const Reply<>& reply) {
  if (context_.proof().generation() == reviewed_generation_) return reply({});
  waiting_.push_back(reply);
  if (waiting_.size() > 1) return;
  context_.loop.after(longest_wait, [this] {
    reply_to_all(fail(Problem::unavailable,
                      "The ledger was restored, and its trash is still being compared with the "
                      "store; try again."));
  });
  if (!std::exchange(is_reviewing_, true)) review();
}

void TrashReview::review() {
  const auto finish = [this, generation = context_.proof().generation()](const Result<>& outcome) {
    is_reviewing_ = false;
    if (outcome) reviewed_generation_ = generation;
    reply_to_all(outcome);
  };
  offload_for(
      context_.loop,
      [this] { return folders_on_hold(context_.key_value, context_.store, context_.settings); },
      [this, finish](const Result<std::set<std::string>>& held) {
        held ? context_.ledger.catch_up(finish) : finish(fail(held.error()));
      });
}

void TrashReview::reply_to_all(const Result<>& outcome) {
  for (const Reply<>& reply : std::exchange(waiting_, {})) reply(outcome);
}

}  // namespace patchcensus
