#include "cluster/slot.h"

#include "base/memory_meter.h"

#include "cluster/death_note.h"

namespace patchcensus {

bool Slot::review(Instant now, const std::optional<SiblingTimes>& siblings, Duration lag) {
  if (filled_) return false;
  const Review at{now, siblings, timing::slack_for(lag)};
  drop_unheard_holders(at);
  replace_dead_holders(at);
  seems_to_hang_ = seems_to_hang(now);
  fault_lasts_ = fault_lasts(now);
  if (!needs_backup(at)) holders_wanted_ = holders_.size();
  if (holders_.size() >= holders_wanted_) {
    if (!allows_another_worker(at) || !needs_backup(at)) return false;
    ++holders_wanted_;
    pool_may_hang_ = seems_to_hang_ && holders_wanted_ > timing::most_workers_per_task;
    retry_at(now + timing::delay_after_deaths(job_hash_, deaths_));
  }
  if (!attempt_at_ || now < *attempt_at_) return false;
  begin_attempt();
  return true;
}

// If a worker of the pool has lost the store, or three hang, the others may too.
void Slot::begin_attempt() {
  attempt_at_.reset();
  const bool is_pool_suspect = std::exchange(pool_may_hang_, false) || pool_lacks_store_;
  const bool has_left_for_good = is_leaf_ && outages_ > timing::outages_in_own_pool;
  avoids_its_pool_ = has_left_for_good || (needs_cache_ && is_pool_suspect);
  if (needs_cache_ && !has_left_for_good) pool_lacks_store_ = false;
}

// A worker answers a retry or a spare task at once.
void Slot::on_sent(std::shared_ptr<Dispatcher::Credit> credit, Instant now) {
  Holder& holder = holders_[credit->worker] = {.since = now, .heard = now};
  if (is_calm_ && !credit->is_spare && retries() == 0)
    holder.quiet_for = timing::calm_heartbeat_every;
  holder.credit = std::move(credit);
  hedges_ += holders_.size() > holders_wanted_ ? 1 : 0;
  holders_wanted_ = std::max(holders_wanted_, holders_.size());
}

std::optional<uint32_t> Slot::setbacks_of(const std::string& worker) const {
  if (holders_.contains(worker)) return std::nullopt;
  const auto found = setbacks_.find(worker);
  return found == setbacks_.end() ? 0 : found->second;
}

bool Slot::waits_in_a_worker() const {
  return std::ranges::any_of(holders_,
                             [](const auto& entry) { return entry.second.latest.is_waiting; });
}

bool Slot::is_with_a_sick_worker(Instant now) const {
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    const Holder& holder = entry.second;
    return holder.latest.is_stalled || holder.latest.lacks_store ||
           now - holder.advanced >= timing::stuck_limit_after_a_hang;
  });
}

// A leaf that waits may do so behind one that hangs. It takes no thread, so it does not count.
// A lead that shows life hedges its own parts, and a second one would repeat them all.
bool Slot::is_worth_a_hedge(Instant not_since, bool even_if_alive) const {
  const auto has_begun = [](const auto& entry) { return !entry.second.latest.is_waiting; };
  const size_t begun = std::ranges::count_if(holders_, has_begun);
  if (holders_.empty() || begun >= timing::most_workers_per_task ||
      holders_.size() >= 2 * timing::most_workers_per_task)
    return false;
  return (is_leaf_ || even_if_alive) && std::ranges::all_of(holders_, [&](const auto& entry) {
           if (entry.second.latest.is_fetching)
             return entry.second.since + timing::later_hedge_for_a_fetch < not_since;
           return ((even_if_alive && is_leaf_) || !has_begun(entry)
                       ? entry.second.since
                       : entry.second.advanced) < not_since;
         });
}

std::vector<std::string> Slot::workers() const {
  std::vector<std::string> workers;
  for (const auto& [worker, holder] : holders_) workers.push_back(worker);
  return workers;
}

// Says whether that worker had the task.
bool Slot::drop_for_setback(const std::string& worker, uint32_t strikes) {
  const auto holder = holders_.extract(worker);
  if (holder && holder.mapped().credit) {
    ++setbacks_[worker];
    if (strikes > 0) holder.mapped().credit->set_worker_aside(strikes);
  }
  return !holder.empty();
}

// That is no death of the task's making: the worker may have been gone before it was chosen.
void Slot::drop_unheard_holders(const Review& at) {
  for (auto next = holders_.begin(); next != holders_.end();) {
    const auto& [worker, holder] = *next++;
    const Duration limit = holder.quiet_for + timing::first_word_within(times_unheard_) + at.slack;
    if (holder.has_spoken() || at.now - holder.heard <= limit) continue;
    drop_for_setback(worker, timing::strikes_for_silence);
    if (++times_unheard_ < timing::times_unheard_to_say_so || is_query_) continue;
    note_fault(
        "A task of this job does not reach the workers, and is being sent again; check the NATS "
        "servers and the network.",
        at.now);
  }
}

// A dead worker is replaced, unless another worker has the task too.
void Slot::replace_dead_holders(const Review& at) {
  size_t lost = 0;
  for (auto next = holders_.begin(); next != holders_.end();) {
    const auto& [worker, holder] = *next++;
    if (holder.has_spoken() && is_dead(holder, at))
      lost += drop_for_setback(worker, timing::strikes_for_silence) ? 1 : 0;
  }
  if (lost == 0) return;
  holders_wanted_ -= std::min(lost, holders_wanted_ - 1);
  if (holders_.empty()) retry_at(at.now + timing::delay_after_deaths(job_hash_, deaths_));
  if (++deaths_ > 1) {
    std::string sentence =
        "The workers that take one task of this job die or fall silent; check whether they run "
        "out of memory.";
    if (deaths_ >= timing::deaths_for_long_delays) sentence += retries_are_held_back;
    note_fault(std::move(sentence), at.now);
  }
}

bool Slot::is_dead(const Holder& holder, const Review& at) const {
  return at.now - holder.heard >
         timing::silence_timeout(retries_, holder.announced_period()) + at.slack;
}

// Zero unless a worker has the task. A lead's progress depends on other workers, so it must say
// that it hangs.
Duration Slot::time_without_progress(Instant now) const {
  Instant latest = holders_.empty() ? now : advanced_;
  for (const auto& [worker, holder] : holders_) {
    latest = std::max(latest, is_leaf_ || holder.latest.is_stalled ? holder.since : now);
  }
  return now - latest;
}

// A backup shows life as it starts, before its first read. That does not mean that the hang is
// over.
bool Slot::seems_to_hang(Instant now) const {
  if (!is_leaf_) return time_without_progress(now) > timing::stuck_limit;
  if (now - advanced_ <= timing::stuck_limit_after_a_hang) return false;
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    return now - entry.second.advanced > timing::stuck_limit;
  });
}

// Requires: the retry, if any, has been planned.
void Slot::note_fault(std::string sentence, Instant now) {
  fault_ = std::move(sentence);
  fault_counts_until_ = std::max(attempt_at_.value_or(now), now) + timing::fault_outlasts_retry;
  fault_lasts_ = true;
}

// A retry that runs and shows no life is probably waiting for the same thing.
bool Slot::fault_lasts(Instant now) const {
  return now < fault_counts_until_ || time_without_progress(now) > timing::fault_outlasts_retry;
}

Duration Slot::longest_leaf() const {
  uint32_t longest = 0;
  for (const auto& [worker, holder] : holders_)
    longest = std::max(longest, holder.latest.longest_leaf_ms);
  return std::chrono::milliseconds(longest);
}

bool Slot::waits_for_store() const {
  if (filled_ || holders_.empty()) return !filled_ && outages_ > 0;
  return std::ranges::any_of(holders_,
                             [](const auto& entry) { return entry.second.latest.is_fetching; });
}

std::string Slot::waiting_for() const {
  if (!seems_to_hang_) return fault_lasts_ ? fault_ : "";
  return "The workers that have one task of this job seem to hang; check the store and their "
         "disks.";
}

// Backups may use up the limit before their pool is known to lack the store, so another pool gets
// one too. Past the limit, only a task that hangs on all its workers gets more, and ever more
// seldom.
bool Slot::allows_another_worker(const Review& at) const {
  const size_t limit = timing::most_workers_per_task + (needs_cache_ && pool_lacks_store_ ? 1 : 0);
  return holders_wanted_ < limit ||
         time_without_progress(at.now) > timing::further_backup_after(holders_wanted_ - limit);
}

// One more worker is asked when none of those that have the task looks likely to finish soon.
bool Slot::needs_backup(const Review& at) const {
  return std::ranges::all_of(holders_, [&](const auto& entry) {
    const Holder& holder = entry.second;
    return asks_for_backup(holder, at) || missed_heartbeats(holder, at) || is_straggler(holder, at);
  });
}

// A lead without the store gets a backup only if its siblings show that others can reach it.
bool Slot::asks_for_backup(const Holder& holder, const Review& at) const {
  if (holder.latest.is_waiting &&
      at.now - holder.since > timing::longest_wait_in_worker(is_calm_) + at.slack)
    return true;
  return holder.latest.is_stalled || (holder.latest.lacks_store && at.siblings && !is_leaf_);
}

// The job is nearly done and the worker has missed several heartbeats. A backup costs less
// than waiting until the worker is presumed dead. If workers that turned out to be alive have been
// silent too, the limit is three times their longest silence.
bool Slot::missed_heartbeats(const Holder& holder, const Review& at) {
  if (!at.siblings) return false;
  const Duration limit = std::max(timing::backup_after_silence(holder.announced_period()),
                                  3 * at.siblings->longest_gap);
  return at.now - holder.heard > limit + at.slack;
}

// A leaf is compared with its siblings, or until half of them are done, with its own progress.
// A query's leaves are too unequal for the first, since some are remembered.
// A lead is never a straggler, because it asks for backups of its own slow parts.
bool Slot::is_straggler(const Holder& holder, const Review& at) const {
  if (!is_leaf_ || (!holder.has_spoken() && holder.quiet_for > Duration{})) return false;
  if (!is_query_ && holder.latest.is_waiting) return false;
  const Duration held = at.now - (is_query_ ? holder.since : holder.began);
  const Duration limit =
      seems_to_hang_ ? timing::stuck_limit_after_a_hang + at.slack : timing::stuck_limit;
  return at.siblings && !is_query_
             ? held > timing::straggler_after(at.siblings->usual_run) + at.slack
             : std::min(held, at.now - advanced_) > limit;
}

void Slot::retry_at(Instant when) {
  ++retries_;
  attempt_at_ = when;
}

bool Slot::has_room_for(const std::string& worker) const {
  return holders_.contains(worker) || holders_.size() < holders_wanted_;
}

// A leaf that waits in two workers runs on whichever starts it first.
bool Slot::drop_if_overtaken(const std::string& worker) {
  const auto holder = holders_.find(worker);
  if (holder == holders_.end() || !holder->second.latest.is_waiting) return false;
  const bool is_overtaken = std::ranges::any_of(holders_, [&](const auto& other) {
    return other.second.since > holder->second.since && other.second.has_spoken() &&
           !other.second.latest.is_waiting;
  });
  if (!is_overtaken) return false;
  holders_.erase(holder);
  holders_wanted_ = std::max<size_t>(holders_wanted_ - 1, 1);
  return true;
}

bool Slot::on_heartbeat(const Heartbeat& heartbeat, Instant now) {
  if (filled_ || !has_room_for(heartbeat.worker)) return false;
  if (heartbeat.is_waiting && drop_if_overtaken(heartbeat.worker)) return false;
  Holder& holder =
      holders_.try_emplace(heartbeat.worker, Holder{.since = now, .heard = now}).first->second;
  longest_gap_ = std::max(longest_gap_, now - holder.heard);
  holder.heard = now;
  if (heartbeat.is_waiting || holder.latest.is_waiting) holder.began = now;
  const bool has_advanced = heartbeat.cells_done > holder.latest.cells_done;
  holder.latest = heartbeat;
  if (holder.credit) {
    holder.credit->on_acceptance();
    holder.credit->on_load(heartbeat.load);
    if (heartbeat.is_stalled || heartbeat.is_fetching ||
        now - holder.advanced > timing::stuck_limit)
      holder.credit->stop_counting();
  }
  pool_lacks_store_ |= heartbeat.lacks_store;
  if (has_advanced || heartbeat.shows_life || heartbeat.is_waiting)
    advanced_ = holder.advanced = now;
  if (has_advanced || !is_leaf_) note_fault(heartbeat.waiting_for, now);
  cells_done_ = std::max(cells_done_, heartbeat.cells_done);
  stored_bytes_ = std::max(stored_bytes_, heartbeat.stored_bytes);
  return true;
}

bool Slot::take_wish_for_body(const std::string& worker, Instant now, Duration lag) {
  Holder& holder = holders_.at(worker);
  if (now < holder.body_due) return false;
  holder.body_due =
      now + timing::send_body_again_after * ++holder.bodies_sent + timing::slack_for(lag);
  return true;
}

void Slot::on_hand_back(const HandBack& back, Instant now) {
  if (back.is_busy) {
    ++times_refused_;
    const auto holder = holders_.extract(back.worker);
    if (holder && holder.mapped().credit) holder.mapped().credit->on_busy();
  } else if (drop_for_setback(back.worker, timing::strikes_for_silence)) {
    retry_at(now);
  }
}

void Slot::on_failure(const Failure& failure, Instant now) {
  if (filled_) return;
  // A process dies once, however often we hear of it.
  if (is_killed_over_budget(failure.error) && !dead_workers_.insert(failure.worker).second) return;
  drop_for_setback(failure.worker, failure.is_final || is_short_of_room(failure.error) ? 0 : 1);
  const Duration delay = timing::retry_delay(retries_);
  retry_at(now + delay);
  if (is_outage(failure.error)) {
    // Waiting for other tasks to leave room in memory is time in a queue.
    std::string sentence = failure.error.message;
    if (delay > std::chrono::seconds(1)) sentence += retries_are_held_back;
    note_fault(is_short_of_room(failure.error) ? "" : std::move(sentence), now);
    pool_lacks_store_ = true;
    ++outages_;
    return;
  }
  if (failure.is_final || failures_.add(failure.error, failure.worker)) hopeless_ = failure.error;
}

Duration Slot::fill(const std::string& worker, Instant now) {
  filled_ = true;
  seems_to_hang_ = false;
  fault_.clear();
  const auto holders = std::exchange(holders_, {});
  const auto found = holders.find(worker);
  if (found == holders.end()) return {};
  const Holder& winner = found->second;
  const Duration took = now - (is_query_ ? winner.since : winner.began);
  if (winner.credit) winner.credit->on_answer();
  for (const auto& [other, loser] : holders) {
    if (loser.credit && (is_query_ || !loser.latest.is_waiting) && now - loser.since > 2 * took)
      loser.credit->set_worker_aside();
  }
  longest_gap_ = std::max(longest_gap_, now - winner.heard);
  return took;
}

void Slot::excuse_silence(Duration pause, Instant now) {
  for (auto& [worker, holder] : holders_) {
    holder.heard = std::min(now, holder.heard + pause);
    holder.advanced = std::min(now, holder.advanced + pause);
  }
}

}  // namespace patchcensus
