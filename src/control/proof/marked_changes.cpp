#include "control/proof/marked_changes.h"

#include <algorithm>

#include "control/proof/confirming.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration publish_every = std::chrono::seconds(1);

// The node that has made a change marks it anyway, and will say so.
constexpr Duration leave_to_others_for = 2 * publish_every;

// Whether a write between these revisions may have to be shown. The nodes' routine ones never do,
// and each of those has a revision to itself.
bool has_news(const LiveRecords& live, Revision from, Revision to) {
  const auto count = [&](Revision revision) { return from < revision && revision <= to ? 1 : 0; };
  Revision routine = count(live.clock.revision) + count(live.marked.revision);
  for (const auto& [node, heartbeat] : live.heartbeats) routine += count(heartbeat.revision);
  return to - from != routine;
}

}  // namespace

// The ledger's record goes back together with the ledger, so it holds in any generation.
Revision MarkedChanges::marked() const {
  const LiveRecords& live = context_.live();
  return std::max(live.marked.record.revision, context_.proof().marked_revision(live.generation));
}

void MarkedChanges::wait_for(Revision revision, Reply<> reply, bool waits_for_room) {
  if (revision <= marked()) return reply({});
  if (revision <= given_up_) return reply(fail(refusal()));
  waiters_[++tickets_] = {revision, std::move(reply), waits_for_room};
  context_.loop.after(patience_of_a_client(context_),
                      [this, ticket = tickets_] { give_up_on(ticket); });
  mark();
}

void MarkedChanges::mark() {
  if (std::exchange(is_marking_, true)) return;
  context_.proof().prove([this, last_ticket = tickets_](const Result<std::string>& outcome) {
    is_marking_ = false;
    trouble_ = outcome ? "" : outcome.error().message;
    if (outcome || marked() >= given_up_) given_up_ = absent;
    answer_covered();
    std::vector<uint64_t> impatient;
    for (const auto& [ticket, waiter] : waiters_) {
      if (!waiter.waits_for_room && is_store_full()) impatient.push_back(ticket);
    }
    for (const uint64_t ticket : impatient) {
      if (const auto waiter = waiters_.extract(ticket)) waiter.mapped().reply(fail(refusal()));
    }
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
  const Revision polled = context_.ledger.polled_revision();
  if (published.record.revision >= last_news_) all_was_published_ = now;
  if (has_news(context_.live(), std::exchange(polled_, polled), polled)) last_news_ = polled;
  if (published.record.revision >= last_news_ || now - published_seen_ < publish_every) return;

  const MarkedRecord newer{std::min(marked(), polled)};
  if (newer.revision <= published.record.revision) {
    if (now - std::max(all_was_published_, published_seen_) >= leave_to_others_for) mark();
    return;
  }
  published_seen_ = now;
  context_.ledger.transact({.conditions = {{keys::marked, published.revision}},
                            .puts = {{keys::marked, encode_record(newer)}}},
                           [](const Result<Answer>& /*the_next_poll_tells*/) {});
}

}  // namespace patchcensus
