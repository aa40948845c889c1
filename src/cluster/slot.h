// A lead's place for one part: who is working on it, and when to ask for someone else.
//
// The first answer fills it and any later one is ignored. Nothing is ever added into it, which is
// why a retry, a duplicate or a zombie cannot count twice. So all the timing below is a matter of
// cost alone: a wrong guess wastes some work and changes no result. timing.h has the numbers.
#pragma once

#include <map>

#include "cluster/dispatcher.h"
#include "cluster/failure_policy.h"
#include "cluster/messages.h"
#include "cluster/timing.h"

namespace patchcensus {

// How long the lead's other parts took. It is known once half of them are done.
struct SiblingTimes {
  Duration usual_run{};    // From a worker taking it to the answer.
  Duration longest_gap{};  // Between two heartbeats of a worker that turned out to be alive.
};

class Slot {
 public:
  struct Kind {
    bool is_leaf = true;
    bool needs_cache = false;
    bool is_query = false;
    bool is_calm = false;  // As in timing.h.
  };

  Slot(Kind kind, uint64_t job_hash, Instant now)
      : is_leaf_(kind.is_leaf),
        needs_cache_(kind.needs_cache),
        is_query_(kind.is_query),
        is_calm_(kind.is_calm),
        job_hash_(job_hash),
        attempt_at_(now) {}

  // Whether a further attempt begins now. Call it often.
  [[nodiscard]] bool review(Instant now, const std::optional<SiblingTimes>& siblings,
                            Duration lag = {});

  void on_sent(std::shared_ptr<Dispatcher::Credit> credit, Instant now);
  [[nodiscard]] std::optional<uint32_t> setbacks_of(const std::string& worker) const;
  [[nodiscard]] bool avoids_its_pool() const { return avoids_its_pool_; }
  [[nodiscard]] uint32_t times_refused() const { return times_refused_; }
  [[nodiscard]] bool suspects_its_lane() const { return times_unheard_ % 2 == 1; }
  [[nodiscard]] bool waits_in_a_worker() const;
  [[nodiscard]] bool is_with_a_sick_worker(Instant now) const;

  // Whether none of its workers has shown life since then, or with the flag, got it since then.
  [[nodiscard]] bool is_worth_a_hedge(Instant not_since, bool even_if_alive) const;

  [[nodiscard]] std::vector<std::string> workers() const;

  // Whether the worker should go on.
  [[nodiscard]] bool on_heartbeat(const Heartbeat& heartbeat, Instant now);

  // Whether a worker that should go on, and asks for the task's body, is to be sent it now.
  [[nodiscard]] bool take_wish_for_body(const std::string& worker, Instant now, Duration lag);

  void on_hand_back(const HandBack& back, Instant now);
  void on_failure(const Failure& failure, Instant now);

  // Returns how long that worker held the task.
  Duration fill(const std::string& worker, Instant now);

  // While the lead itself was paused it could hear no heartbeats, so that time is not silence.
  void excuse_silence(Duration pause, Instant now);

  [[nodiscard]] bool has_lost_workers() const { return deaths_ > 0 || !dead_workers_.empty(); }
  [[nodiscard]] bool is_filled() const { return filled_; }
  [[nodiscard]] bool wants_a_worker() const {
    return !filled_ && !attempt_at_ && holders_.size() < holders_wanted_;
  }

  [[nodiscard]] const std::optional<Error>& hopeless() const { return hopeless_; }
  [[nodiscard]] uint64_t cells_done() const { return cells_done_; }
  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }
  [[nodiscard]] Duration longest_leaf() const;  // As in Heartbeat.
  [[nodiscard]] Duration longest_gap() const { return longest_gap_; }
  [[nodiscard]] uint64_t retries() const { return retries_ + times_unheard_ + hedges_; }

  // What is wrong with the task, if anything. A wait for busy workers is not, nor is a fault that
  // is over.
  [[nodiscard]] std::string waiting_for() const;
  [[nodiscard]] bool waits_for_store() const;

 private:
  // A worker that has the task.
  struct Holder {
    Instant since;
    Instant heard;
    Heartbeat latest;
    Instant advanced = since;
    Instant began = since;  // Or when it last said that the task waits its turn.
    Duration quiet_for{};   // Before its first word.
    Instant body_due = since;
    uint32_t bodies_sent = 0;
    std::shared_ptr<Dispatcher::Credit>
        credit;  // Null if we had given it up, and it spoke after all.

    [[nodiscard]] bool has_spoken() const { return !latest.worker.empty(); }
    [[nodiscard]] Duration announced_period() const {
      return has_spoken() ? std::chrono::milliseconds(latest.next_in_ms) : quiet_for;
    }
  };

  // What the rules know at one review.
  struct Review {
    Instant now;
    std::optional<SiblingTimes> siblings;
    Duration slack{};  // Added to every wait for a message.
  };

  void begin_attempt();
  void drop_unheard_holders(const Review& at);
  bool drop_for_setback(const std::string& worker, uint32_t strikes);
  void replace_dead_holders(const Review& at);
  [[nodiscard]] bool is_dead(const Holder& holder, const Review& at) const;

  [[nodiscard]] Duration time_without_progress(Instant now) const;
  [[nodiscard]] bool seems_to_hang(Instant now) const;
  [[nodiscard]] bool needs_backup(const Review& at) const;
  [[nodiscard]] bool allows_another_worker(const Review& at) const;
  [[nodiscard]] bool asks_for_backup(const Holder& holder, const Review& at) const;
  [[nodiscard]] static bool missed_heartbeats(const Holder& holder, const Review& at);
  [[nodiscard]] bool is_straggler(const Holder& holder, const Review& at) const;

  [[nodiscard]] bool has_room_for(const std::string& worker) const;
  [[nodiscard]] bool drop_if_overtaken(const std::string& worker);
  void retry_at(Instant when);
  void note_fault(std::string sentence, Instant now);
  [[nodiscard]] bool fault_lasts(Instant now) const;

  bool is_leaf_;
  bool needs_cache_;
  bool is_query_;
  bool is_calm_;
  uint64_t job_hash_;
  Duration longest_gap_{};
  bool filled_ = false;
  std::map<std::string, Holder> holders_;
  size_t holders_wanted_ = 1;
  std::map<std::string, uint32_t> setbacks_;  // By worker.
  uint32_t times_unheard_ = 0;
  uint32_t hedges_ = 0;

  std::optional<Instant> attempt_at_;  // When the next attempt is due.
  bool pool_lacks_store_ = false;      // One of its workers has said so.
  bool pool_may_hang_ = false;
  bool avoids_its_pool_ = false;
  uint32_t times_refused_ = 0;  // As a spare task.
  uint32_t retries_ = 0;
  uint32_t outages_ = 0;  // That workers have reported.
  uint32_t deaths_ = 0;   // Presumed. They slow the retries, and never end them.

  uint64_t cells_done_ = 0;
  uint64_t stored_bytes_ = 0;  // All holders write the same objects.
  Instant advanced_;  // When any holder last did, showed life, or was only waiting its turn.
  bool seems_to_hang_ = false;
  std::string fault_;  // The latest.
  Instant fault_counts_until_;
  bool fault_lasts_ = false;

  FailureCount failures_;
  std::set<std::string> dead_workers_;  // Whose deaths have been counted.
  std::optional<Error> hopeless_;
};

}  // namespace patchcensus
