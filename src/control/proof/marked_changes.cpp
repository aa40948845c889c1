#include "control/proof/marked_changes.h"

#include <algorithm>

#include "control/proof/confirming.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration publish_every = std::chrono::seconds(1);

}  // namespace

// The ledger's record goes back together with the ledger, so it holds in any generation.
Revision MarkedChanges::marked() const {
  const LiveRecords& live = context_.live();
  return std::max(live.marked.record.revision, context_.proof().marked_revision(live.generation));
}

void MarkedChanges::wait_for(Revision revision, Reply<> reply) {
  if (revision <= marked()) return reply({});
  if (revision <= given_up_) return reply(fail(refusal()));
  waiters_[++tickets_] = {revision, std::move(reply)};
  context_.loop.after(patience_of_a_client(context_),
                      [this, ticket = tickets_] { give_up_on(ticket); });
  mark();
}

void MarkedChanges::mark() {
  if (std::exchange(is_marking_, true)) return;
  context_.proof().mark([this, last_ticket = tickets_](const Result<>& outcome) {
    is_marking_ = false;
    trouble_ = outcome ? "" : outcome.error().message;
    if (outcome) given_up_ = absent;
    answer_covered();
    if (waiters_.upper_bound(last_ticket) != waiters_.end()) mark();
  });
}

void MarkedChanges::answer_covered() {
  const Revision covered = marked();
  std::vector<Reply<>> replies;
  std::erase_if(waiters_, [&](const auto& waiter) {
    if (waiter.second.revision <= covered) replies.push_back(waiter.second.reply);
    return waiter.second.revision <= covered;
  });
  for (const Reply<>& reply : replies) reply({});
}

void MarkedChanges::give_up_on(uint64_t ticket) {
  answer_covered();
  const auto waiter = waiters_.extract(ticket);
  if (!waiter) return;
  given_up_ = std::max(given_up_, waiter.mapped().revision);
  waiter.mapped().reply(fail(refusal()));
}

Error MarkedChanges::refusal() const {
  return {Problem::unavailable,
          fmt::format("A job has just ended or a map has just changed, and that is not shown "
                      "before the store has recorded it; try again. {}",
                      trouble_.empty() ? "The store is slow." : trouble_)};
}

void MarkedChanges::on_poll() {
  answer_covered();
  if (!waiters_.empty() || given_up_ != absent) mark();
  publish();
}

void MarkedChanges::publish() {
  const Stored<MarkedRecord>& published = context_.live().marked;
  const Instant now = context_.loop.now();
  if (std::exchange(published_at_, published.revision) != published.revision) published_seen_ = now;
  if (now - published_seen_ < publish_every) return;

  // The record need not cover its own write.
  const Revision polled = context_.ledger.polled_revision();
  if (published.record.revision >= (polled == published.revision ? polled - 1 : polled)) return;
  const MarkedRecord newer{std::min(marked(), polled)};
  if (newer.revision < polled) mark();
  if (newer.revision <= published.record.revision) return;
  published_seen_ = now;
  context_.ledger.transact({.conditions = {{keys::marked, published.revision}},
                            .puts = {{keys::marked, encode_record(newer)}}},
                           [](const Result<Answer>& /*the_next_poll_tells*/) {});
}

}  // namespace patchcensus
