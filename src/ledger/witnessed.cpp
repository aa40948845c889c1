#include "ledger/witnessed.h"

#include <algorithm>

#include "base/loop.h"
#include "base/pulse.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr auto wait_for_everyone = 3ms;
constexpr auto wait_for_witness = 5s;
constexpr auto wait_for_members = 2s;
constexpr auto idle_period = 1s;

// A bucket charges for each listing, and one a second on three nodes is $39 a month. No
// confirmation rests on these, so a node that has no clients and sees a sound ledger makes fewer.
constexpr int periods_between_listings_at_rest = 10;
constexpr int most_transactions_at_rest = 3;  // In a period. Those are its own polls.

constexpr auto time_to_forget = 5s;
constexpr auto pause_after_failure = 50ms;
constexpr auto longest_pause = 20ms;

}  // namespace

Witnessed::Witnessed(KeyValue& inner, std::vector<EtcdGateway> members, Witness& witness)
    : inner_(inner), members_(std::move(members)), witness_(witness), progress_(members_.size()) {
  for (size_t node = 0; node < members_.size(); ++node) {
    threads_.emplace_back([this, node] { follow(node); });
  }
  threads_.emplace_back([this] { keep_marking(); });
  threads_.emplace_back([this] { keep_tidy(); });
}

Witnessed::~Witnessed() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

Result<Answer> Witnessed::transact(const Transaction& transaction) {
  ++transactions_;
  TRY_ASSIGN(Answer answer, inner_.transact(transaction));
  show_life();
  TRY(wait_until_safe(answer.revision,
                      answer.held && keys::writes_more_than_a_heartbeat(transaction)));
  return answer;
}

Revision Witnessed::marked_revision(uint64_t generation) const {
  const std::lock_guard lock(mutex_);
  return generation == generation_ ? reached_by(majority(), &Progress::confirmed) : absent;
}

// Each answer that was given had been seen on a majority.
Revision Witnessed::begin_marking() {
  const std::lock_guard lock(mutex_);
  const Revision revision = reached_by(majority(), &Progress::seen);
  to_see_ = std::max(to_see_, revision);
  to_mark_ = std::max(to_mark_, revision);
  changed_.notify_all();
  return revision;
}

// A store that is only slow is waited for.
Result<> Witnessed::wait_until_marked(Revision revision) {
  std::unique_lock lock(mutex_);
  const auto is_marked = [&] { return reached_by(majority(), &Progress::confirmed) >= revision; };
  const uint64_t generation = generation_;
  while (!changed_.wait_for(lock, wait_for_members, is_marked)) {
    if (!store_trouble_.empty()) return fail(Error{Problem::unavailable, store_trouble_});
    if (is_marking_ && generation_ == generation) continue;
    return fail(
        Problem::unavailable,
        "No majority of the ledger's members answers; start the control nodes that are down.");
  }
  return {};
}

std::string Witnessed::written_marks() const {
  const std::lock_guard lock(mutex_);
  Marks marks;
  for (const Progress& progress : progress_) marks.push_back(progress.mark);
  return name_of(marks);
}

// A listing that takes long can miss both an object and its successor.
Result<> Witnessed::check_marks(uint64_t generation, const std::string& marks) {
  for (int tries = 0; tries < 2; ++tries) {
    TRY_ASSIGN(const bool are_listed, witness_.lists(marks));
    TRY(check_last_seen_owner(generation));
    if (are_listed) return {};
  }
  return fail(Problem::unavailable,
              "The store lacks the ledger's latest marks; check that it is not an old copy.");
}

Result<> Witnessed::check_ownership(uint64_t generation) {
  TRY(witness_.refresh());
  return check_last_seen_owner(generation);
}

Result<> Witnessed::check_last_seen_owner(uint64_t generation) const {
  if (witness_.generation() == generation) return check_nobody_goes_alone();
  if (witness_.generation() < generation) {
    return fail(Problem::unavailable,
                "This node's store is from before the ledger's last restore; mount the real one.");
  }
  return fail(Problem::unavailable,
              "A newer ledger has taken over the store; use the control nodes that were restored.");
}

// That node writes its note, and then reads our marks. We write those, and then look for its note.
// So nothing that we confirm is missing from the disk on which it goes on, whoever made it think
// that we stand aside.
Result<> Witnessed::check_nobody_goes_alone() const {
  for (size_t node = 0; node < members_.size(); ++node) {
    if (!witness_.is_going_alone(node)) continue;
    return fail(Problem::unavailable,
                "The ledger is about to go on from the disk of control node {}; try again, or "
                "start that node if it is down.",
                node);
  }
  return {};
}

void Witnessed::look_for(Revision revision) {
  const std::lock_guard lock(mutex_);
  if (revision <= to_see_) return;
  to_see_ = revision;
  changed_.notify_all();
}

Result<> Witnessed::wait_until_safe(Revision revision, bool mark_at_once) {
  const auto safe = [&] {
    return reached_by(members_.size(), &Progress::seen) >= revision ||
           reached_by(majority(), &Progress::confirmed) >= revision;
  };
  look_for(revision);
  std::unique_lock lock(mutex_);
  if (changed_.wait_for(lock, wait_for_everyone, safe) && !mark_at_once) return {};
  to_mark_ = std::max(to_mark_, revision);
  changed_.notify_all();
  if (changed_.wait_for(lock, wait_for_witness, safe)) return {};
  return fail(Problem::unavailable,
              "A control node is missing, and another or the store is too slow to stand in for it; "
              "try again. {}",
              store_trouble_);
}

Revision Witnessed::reached_by(size_t members, Revision Progress::* stage) const {
  std::vector<Revision> revisions;
  revisions.reserve(progress_.size());
  for (const Progress& progress : progress_) revisions.push_back(progress.*stage);
  std::ranges::sort(revisions, std::greater());
  return revisions[members - 1];
}

void Witnessed::follow(size_t node) {
  Progress& progress = progress_[node];
  const auto wanted = [&] {
    return progress.seen < to_see_ || progress.confirmed < progress.marked;
  };
  MemberStatus earlier;
  Duration pause{0};
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    const Revision marked = progress.marked;
    const auto before = std::pair(progress.seen, progress.confirmed);
    lock.unlock();
    const auto status = members_[node].status();
    lock.lock();
    has_had_trouble_ |=
        !status || !status->has_leader || status->applied.term != earlier.applied.term;
    // Its revisions may count other writes than ours.
    const bool has_strayed = status && witness_.is_before_a_skip(status->applied) &&
                             generation_of(status->applied) == witness_.generation();
    if (status && is_of_our_generation(*status) && !has_strayed) {
      // A member tells of a commit before its own copy is on disk, but applies it only afterwards.
      for (const MemberStatus& claim : {earlier, *status}) {
        if (status->applied.index < claim.committed_index) continue;
        if (generation_of(claim.applied) != generation_) continue;
        progress.position = std::max(progress.position, std::optional(status->applied));
        progress.seen = std::max(progress.seen, claim.revision);
      }
      if (status->revision >= marked) progress.confirmed = std::min(marked, progress.marked);
      earlier = *status;
    }
    const bool moved = before != std::pair(progress.seen, progress.confirmed);
    if (moved) changed_.notify_all();
    pause = moved ? 0us : std::min<Duration>(2 * pause + 100us, longest_pause);
    if (wanted()) {
      changed_.wait_for(lock, status ? pause : pause_after_failure, [&] { return stopping_; });
    } else {
      pause = 0us;
      changed_.wait_for(lock, idle_period, [&] { return stopping_ || wanted(); });
    }
  }
}

// The revisions of a restored ledger are not those of the former one, so we begin afresh with it.
// But a newer one that has gone again, and that the store never knew, was a stranger at a member's
// address.
bool Witnessed::is_of_our_generation(const MemberStatus& status) {
  const uint64_t shown = generation_of(status.applied);
  const auto now = std::chrono::steady_clock::now();
  const bool was_a_stranger = shown < generation_ && now - last_shown_ > time_to_forget &&
                              !witness_.marks().empty() && shown == witness_.generation();
  if (shown > generation_ || was_a_stranger) {
    generation_ = shown;
    std::ranges::fill(progress_, Progress());
    to_see_ = to_mark_ = status.revision;
    changed_.notify_all();
  }
  if (shown == generation_) last_shown_ = now;
  return shown == generation_;
}

// Our marks in another ledger's store could take that store away from it. Returns those
// that were recorded.
Result<Marks> Witnessed::record_if_ours(const Marks& positions) {
  const uint64_t generation = generation_of(highest(positions));
  if (witness_.marks().empty() || witness_.generation() != generation)
    TRY(check_ownership(generation));
  // Another node may have just noted a skip.
  if (highest(witness_.markable(positions)) != highest(positions)) TRY(witness_.refresh());
  Marks marks = witness_.markable(positions);
  if (highest(marks) != highest(positions)) {
    TRY(check_room_to_skip_from(
        std::max(highest(positions).term, witness_.known_terms().latest())));
    return fail(Problem::unavailable,
                "The store has missed some of the ledger's terms, and must first take a note of "
                "them; check that it takes writes.");
  }
  // Only a member that has had a quorum shows a position, so our release does run this ledger.
  std::ignore = witness_.note_release();  // Or tidy() does.
  TRY(witness_.record(marks));
  return marks;
}

void Witnessed::keep_marking() {
  const auto due = [&] {
    const Revision marked = reached_by(majority(), &Progress::marked);
    return stopping_ || (marked < to_mark_ && marked < reached_by(majority(), &Progress::seen));
  };
  std::unique_lock lock(mutex_);
  while (changed_.wait_for(lock, idle_period, due), !stopping_) {
    const std::vector<Progress> sighted = progress_;
    Marks marks;
    for (const Progress& progress : sighted) marks.push_back(progress.position);
    if (highest(marks) == LogPosition{}) continue;
    is_marking_ = true;
    lock.unlock();
    const auto recorded = record_if_ours(marks);
    lock.lock();
    is_marking_ = false;
    if (generation_of(highest(marks)) != generation_) continue;
    store_trouble_ = recorded ? "" : recorded.error().message;
    const Revision marked_before = reached_by(majority(), &Progress::marked);
    for (size_t node = 0; recorded && node < marks.size(); ++node) {
      if (!(*recorded)[node]) continue;
      progress_[node].marked = sighted[node].seen;
      progress_[node].mark = (*recorded)[node];
    }
    if (recorded) changed_.notify_all();
    const bool is_stuck =
        recorded != marks && reached_by(majority(), &Progress::marked) == marked_before;
    if (is_stuck) changed_.wait_for(lock, pause_after_failure, [&] { return stopping_; });
  }
}

void Witnessed::keep_tidy() {
  std::unique_lock lock(mutex_);
  int periods_to_rest = 0;
  while (!changed_.wait_for(lock, idle_period, [&] { return stopping_; })) {
    const bool is_busy = transactions_.exchange(0) > most_transactions_at_rest;
    if (!std::exchange(has_had_trouble_, false) && !is_busy && --periods_to_rest > 0) continue;
    // A node that has reached no member may have a copy of another cluster's configuration.
    // And a former ledger cannot tell which names its successor needs.
    const bool may_write =
        reached_by(1, &Progress::seen) != absent && witness_.generation() == generation_;
    lock.unlock();
    // A failure leaves a few more objects for the next round. Rounds must stay short, since they
    // are also how this node learns that the others stand aside.
    const auto read = may_write ? witness_.tidy(/*budget=*/idle_period) : witness_.refresh();
    periods_to_rest =
        read && may_write && witness_.is_in_a_bucket() ? periods_between_listings_at_rest : 0;
    lock.lock();
  }
}

}  // namespace patchcensus
