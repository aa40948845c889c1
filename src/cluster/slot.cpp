#include "cluster/slot.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration silence_limit = 350ms;
constexpr Duration first_spare_copy = 250ms;

// A stranger would have to fetch the leaf. When many do so at once they block on the store, their
// own pools fall behind, and those leaves go to strangers too.
constexpr Duration patience_for_a_cache = 1500ms;

constexpr size_t most_holders = 3;

// A worker that crashes says so as it dies, which is a strike. One that just vanishes was most
// likely killed for reasons of its own, so only a count that chance cannot reach is held against
// the task.
constexpr uint32_t strikes_to_fail = 3;
constexpr size_t vanishings_to_fail = 25;
constexpr size_t vanishings_for_memory_to_fail = 3;

Duration doubled(Duration first, uint32_t times, Duration most) {
  return std::min(most, first * (int64_t{1} << std::min(times, 20U)));
}

// Two jobs that lose the same worker would come back in step, to die together again and each pass
// for the other's bystander. After many losses they come back at different times.
Duration stagger(uint64_t salt, uint32_t retries) {
  return retries < 8 ? 0ms : std::chrono::milliseconds((salt * (2 * retries + 1) >> 32) % 1000);
}

}  // namespace

bool Strikes::add(const std::string& worker) {
  workers_.insert(worker);
  return ++count_ >= strikes_to_fail * (workers_.size() > 1 ? 1 : 2);
}

Slot::Publish Slot::review(Instant now, const std::optional<Pace>& pace, Duration lag) {
  if (filled_) return Publish::no;
  const Duration slack = slack_for(lag);
  forget_silent(now, pace, slack);
  if (holders_.size() >= holders_wanted_) {
    if (!is_slow(now, pace, slack)) return Publish::no;
    ++holders_wanted_;
    ask_again(now);
  }
  if (publish_at_) {
    if (now < *publish_at_) return Publish::no;
    publish_at_.reset();
    published_ = now;
    is_repeated_ = false;
    // The rest of that worker's pool may have lost the store too. They are asked second.
    spare_copies_ = needs_cache_ && std::exchange(pool_lacks_store_, false) ? 1 : 0;
    return spare_copies_ > 0 ? Publish::spare : Publish::home;
  }
  return review_untaken(now, pace, slack);
}

// Waiting in a queue is not lateness, so a copy goes where only idle workers look. Further copies
// cover a task that the engine lost. They come ever more seldom, as on a cluster that has shrunk to
// a few workers each one is left over at the end.
Slot::Publish Slot::review_untaken(Instant now, const std::optional<Pace>& pace, Duration slack) {
  const Duration waited = now - published_ - slack;
  const bool trails_siblings = pace && waited >= 2 * pace->usual_wait + 50ms;

  // The queue may have given it to a frozen worker. A second copy in the same queue reaches another
  // worker of the pool, who need not fetch anything.
  if (needs_cache_ && trails_siblings && !std::exchange(is_repeated_, true)) {
    return Publish::home_again;
  }
  const bool is_due = spare_copies_ > 0 ? waited >= doubled(500ms, 2 * spare_copies_, 20min)
                      : needs_cache_ ? waited >= patience_for_a_cache && (!pace || trails_siblings)
                                     : waited >= first_spare_copy || trails_siblings;
  if (!is_due) return Publish::no;
  published_ = now;
  ++spare_copies_;
  return Publish::spare;
}

// Patience grows with each retry, so that a machine too busy to beat in time still finishes.
void Slot::forget_silent(Instant now, const std::optional<Pace>& pace, Duration slack) {
  const Duration limit =
      std::clamp<Duration>(pace ? 3 * pace->longest_gap : 0s,
                           std::min<Duration>(silence_limit * (1 + retries_), 3s), 3s);
  const size_t lost = std::erase_if(holders_, [&](const auto& holder) {
    const bool silent =
        now - holder.second.heard > std::max(limit, holder.second.beat_period * 7 / 2) + slack;
    if (silent && !holder.second.is_bystander) {
      vanished_workers_[holder.first] = holder.second.uses_much_memory;
    }
    return silent;
  });
  // One that has been given company already needs no replacement.
  const size_t spare_holders = std::min(lost, holders_wanted_ - 1);
  holders_wanted_ -= spare_holders;
  if (lost > spare_holders && holders_.empty()) ask_again(now + stagger(salt_, retries_));
  if (lost > 0) judge_vanishings();
}

void Slot::judge_vanishings() {
  const size_t for_memory =
      std::ranges::count_if(vanished_workers_, [](const auto& worker) { return worker.second; });
  if (for_memory >= vanishings_for_memory_to_fail) {
    hopeless_ = Error{
        Problem::failed,
        fmt::format("{} workers died with their memory nearly used up by one task of this job; "
                    "ask for fewer regions or metrics, or choose a smaller --window.",
                    for_memory)};
  } else if (vanished_workers_.size() >= vanishings_to_fail) {
    hopeless_ = Error{Problem::failed,
                      fmt::format("{} workers in a row died while they held one task of this job; "
                                  "check whether they ran out of memory.",
                                  vanished_workers_.size())};
  }
}

// A lead looks after its own slow parts, so it is doubled only when it seems to be gone, or says
// that it is stalled.
bool Slot::is_slow(Instant now, const std::optional<Pace>& pace, Duration slack) const {
  if (holders_wanted_ >= most_holders) return false;
  return std::ranges::all_of(holders_, [&](const auto& entry) {
    const Holder& holder = entry.second;
    if (holder.is_stalled || (holder.lacks_store && pace && !is_leaf_)) return true;
    const bool was_young = holder.heard - holder.since < youth - 2 * young_beat_every;
    const Duration four_beats = 4 * std::max(young_beat_every, holder.beat_period);
    if (pace && was_young &&
        now - holder.heard > std::max(four_beats, 3 * pace->longest_gap) + slack) {
      return true;
    }
    const Duration held = now - holder.since;
    return is_leaf_ && (pace ? held > 3 * pace->usual_run + 100ms + slack
                             : std::min(held, now - advanced_) > stuck_limit);
  });
}

void Slot::ask_again(Instant when) {
  ++retries_;
  publish_at_ = when;
}

bool Slot::on_beat(const Beat& beat, Instant now) {
  vanished_workers_.erase(beat.worker);
  // A stranger who took a spare copy must not shut out the pool, which has the leaf in its cache.
  const size_t room = holders_wanted_ + (is_leaf_ && spare_copies_ > 0 ? 1 : 0);
  if (filled_ || (!holders_.contains(beat.worker) && holders_.size() >= room)) return false;
  Holder& holder =
      holders_.try_emplace(beat.worker, Holder{.since = now, .heard = now}).first->second;
  longest_gap_ = std::max(longest_gap_, now - holder.heard);
  holder.heard = now;
  holder.beat_period = std::chrono::milliseconds(beat.next_in_ms);
  holder.is_bystander = beat.is_bystander;
  holder.is_stalled = beat.is_stalled;
  holder.lacks_store = beat.lacks_store;
  pool_lacks_store_ |= beat.lacks_store;
  holder.uses_much_memory = beat.uses_much_memory;
  if (beat.cells_done > cells_done_) advanced_ = now;
  if (beat.cells_done > cells_done_ || !is_leaf_) waiting_for_ = beat.waiting_for;
  cells_done_ = std::max(cells_done_, beat.cells_done);
  return true;
}

void Slot::on_hand_back(const std::string& worker, Instant now) {
  if (holders_.erase(worker) > 0) ask_again(now);
}

void Slot::on_failure(const Failure& failure, Instant now) {
  if (filled_) return;
  holders_.erase(failure.worker);
  vanished_workers_.erase(failure.worker);
  ask_again(now + doubled(20ms, retries_, 1s));
  if (failure.error.problem == Problem::unavailable) {
    waiting_for_ = failure.error.message;
    pool_lacks_store_ = true;
    return;
  }
  if (failure.is_final || strikes_.add(failure.worker)) hopeless_ = failure.error;
}

Duration Slot::fill(const std::string& worker, Instant now) {
  filled_ = true;
  waiting_for_.clear();
  const auto holder = holders_.find(worker);
  if (holder == holders_.end()) return {};
  longest_gap_ = std::max(longest_gap_, now - holder->second.heard);
  return now - holder->second.since;
}

void Slot::excuse_silence(Duration pause, Instant now) {
  for (auto& [worker, holder] : holders_) holder.heard = std::min(now, holder.heard + pause);
}

}  // namespace patchcensus
