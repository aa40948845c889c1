// A lead's place for one part: who is working on it, and when to ask for someone else.
//
// The first answer fills it and any later one is ignored. Nothing is ever added into it, which is
// why a retry, a duplicate or a zombie cannot count twice. So all the timing below is a matter of
// cost alone: a wrong guess wastes some work and changes no result.
#pragma once

#include <map>
#include <set>

#include "cluster/messages.h"
#include "cluster/tempo.h"

namespace patchcensus {

// What a slot's siblings suggest, once half of them are done.
struct Pace {
  Duration usual_wait{};   // From publishing to the answer.
  Duration usual_run{};    // From a worker taking it to the answer.
  Duration longest_gap{};  // Between two beats of a worker that turned out to be alive.
};

// Failures that trying again did not mend. One worker's word is worth less than two's: its own
// disk or memory may be at fault.
class Strikes {
 public:
  // Whether there are now enough to give up.
  [[nodiscard]] bool add(const std::string& worker);

 private:
  uint32_t count_ = 0;
  std::set<std::string> workers_;
};

class Slot {
 public:
  enum class Publish { no, home, home_again, spare };

  // `salt` differs from job to job.
  Slot(bool is_leaf, bool needs_cache, uint64_t salt, Instant now)
      : is_leaf_(is_leaf), needs_cache_(needs_cache), salt_(salt), publish_at_(now) {}

  // Where the task should be published now, if anywhere. Call it often.
  [[nodiscard]] Publish review(Instant now, const std::optional<Pace>& pace, Duration lag = {});

  // Whether the worker should go on.
  [[nodiscard]] bool on_beat(const Beat& beat, Instant now);
  void on_hand_back(const std::string& worker, Instant now);
  void on_failure(const Failure& failure, Instant now);

  // Returns how long that worker held the task.
  Duration fill(const std::string& worker, Instant now);

  // While the lead itself stood still, others' silence proves nothing.
  void excuse_silence(Duration pause, Instant now);

  [[nodiscard]] bool is_filled() const { return filled_; }
  [[nodiscard]] const std::optional<Error>& hopeless() const { return hopeless_; }
  [[nodiscard]] uint64_t cells_done() const { return cells_done_; }
  [[nodiscard]] Duration longest_gap() const { return longest_gap_; }
  [[nodiscard]] uint64_t retries() const { return retries_; }
  [[nodiscard]] const std::string& waiting_for() const { return waiting_for_; }

 private:
  struct Holder {
    Instant since;
    Instant heard;
    Duration beat_period{};  // As it last promised.
    bool is_bystander = false;
    bool is_stalled = false;
    bool uses_much_memory = false;
    bool lacks_store = false;
  };

  [[nodiscard]] Publish review_untaken(Instant now, const std::optional<Pace>& pace,
                                       Duration slack);
  void forget_silent(Instant now, const std::optional<Pace>& pace, Duration slack);
  [[nodiscard]] bool is_slow(Instant now, const std::optional<Pace>& pace, Duration slack) const;
  void judge_vanishings();
  void ask_again(Instant when);

  bool is_leaf_;
  bool needs_cache_;
  uint64_t salt_;
  Duration longest_gap_{};
  bool filled_ = false;
  std::map<std::string, Holder> holders_;
  size_t holders_wanted_ = 1;

  std::optional<Instant> publish_at_;  // To its home queue.
  Instant published_;
  bool is_repeated_ = false;
  bool pool_lacks_store_ = false;  // One of its workers has said so.
  uint32_t spare_copies_ = 0;
  uint32_t retries_ = 0;

  uint64_t cells_done_ = 0;
  Instant advanced_;
  std::string waiting_for_;

  Strikes strikes_;
  std::map<std::string, bool> vanished_workers_;  // And whether each was using much memory.
  std::optional<Error> hopeless_;
};

}  // namespace patchcensus
