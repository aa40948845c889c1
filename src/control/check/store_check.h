// Reads every object that the ledger needs (needs.h), and remembers those that are lost.
//
// That can take hours, so it goes in steps, and a step that fails can be repeated. The cluster may
// run meanwhile: an object that the collector has removed since the check began is no loss.
//
// A StoreCheck is a plain value. So a step works on a copy, and one that hangs spoils nothing.
#pragma once

#include <deque>
#include <map>

#include "control/check/losses.h"
#include "control/check/needs.h"

namespace patchcensus {

class StoreCheck {
 public:
  struct Limits {
    size_t objects = SIZE_MAX;
    std::function<bool()> is_time_up = [] { return false; };  // Asked from many threads.
    bool uses_threads = true;
  };

  // `place` is as for accepted_losses().
  explicit StoreCheck(std::optional<std::string> place) : place_(std::move(place)) {}

  // Reads lost objects again until one is still lost, and then goes on to new ones. It fails if the
  // store or the ledger does not answer. It blocks.
  [[nodiscard]] Result<> step(KeyValue& ledger, Store& store, const Limits& limits);

  // Each loss stays until its object has been read again. It blocks.
  [[nodiscard]] Result<> begin_again(KeyValue& ledger);

  // An object for which a bucket fails is put off until all others have been read. A step that then
  // gets none of those fails, and names one.
  [[nodiscard]] bool has_tried_all() const { return stage_ == Stage::over && unread_.empty(); }
  [[nodiscard]] bool has_read_all() const { return has_tried_all() && put_off_.empty(); }
  [[nodiscard]] const std::deque<Need>& put_off() const { return put_off_; }

  [[nodiscard]] uint64_t objects_read() const { return objects_read_; }
  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }

  // Those that have been accepted, or the others. The worst flaws come first.
  [[nodiscard]] std::vector<Loss> losses(bool are_accepted = false) const;

 private:
  enum class Stage : uint8_t { live, results, over };

  struct Lost {
    Need need;
    Loss loss;
    bool is_accepted = false;
  };

  [[nodiscard]] std::vector<const Lost*> worst_first(bool are_accepted) const;
  [[nodiscard]] Result<> note_acceptances(KeyValue& ledger);
  [[nodiscard]] Result<> forget_unneeded(KeyValue& ledger, const std::vector<Need>& lost);
  [[nodiscard]] Result<> read_losses_again(KeyValue& ledger, Store& store, const Limits& limits,
                                           size_t& objects_left);
  [[nodiscard]] Result<> find_more(KeyValue& ledger);
  [[nodiscard]] Result<> read_those_put_off(KeyValue& ledger, Store& store, const Limits& limits,
                                            size_t most);

  // Gives how many it got to, from the first.
  [[nodiscard]] Result<size_t> read(KeyValue& ledger, Store& store, const Limits& limits,
                                    const std::vector<Need>& needs);

  std::optional<std::string> place_;
  Stage stage_ = Stage::live;
  std::string next_page_;
  std::deque<Need> unread_;
  std::deque<Need> put_off_;
  Error last_failure_;                // Of those.
  std::set<std::string> unneeded_;    // Purposes that have gone, but may still be among the unread.
  std::map<std::string, Lost> lost_;  // By the need's key.
  uint64_t objects_read_ = 0;
  uint64_t bytes_read_ = 0;
};

}  // namespace patchcensus
