// Finds out whether what a worker writes arrives in the cluster's store.
//
// A replica that is kept up to date has every stamp (store/stamps.h), but passes nothing back. That
// shows as an object which was written and is not there. The job is then computed again, with a
// folder for *probes*. Before a worker starts any task of it, it puts an empty object there, and
// waits until a control node has found that. One that waits in vain takes no work until one has.
#pragma once

#include <deque>

#include "cluster/lead.h"

namespace patchcensus {

// The worker's side.
class WriteCheck {
 public:
  struct Hooks {
    std::function<void()> on_passed;
    std::function<void(const std::string& reason)> set_refusal;  // An empty one ends it.
  };

  WriteCheck(Runtime& runtime, Hooks hooks) : runtime_(runtime), hooks_(std::move(hooks)) {}

  // Whether the order's tasks may start. If not, a check is under way, and it is worth asking again
  // after `on_passed`.
  [[nodiscard]] bool lets_start(const Order& order);

  void on_found(const ProbeFound& found);

 private:
  void probe(uint64_t check);
  void refuse_unless_passed(uint64_t check);
  [[nodiscard]] bool is_under_way(uint64_t check) const {
    return check == checks_ && !folder_.empty();
  }

  Runtime& runtime_;
  const Hooks hooks_;
  uint64_t checks_ = 0;
  std::string folder_;              // Of the check that is under way.
  std::string trouble_;             // With its last put.
  std::deque<std::string> passed_;  // The folders of the last checks.
};

// The control node's side. All who ask about one folder meanwhile share a listing.
class ProbeFinder {
 public:
  explicit ProbeFinder(Runtime& runtime) : runtime_(runtime) {}

  void on_probe(Lane lane, const Probe& probe);

 private:
  using Askers = std::map<std::string, Lane>;  // By address.

  void look();
  void answer(const std::string& folder, const Askers& askers);

  Runtime& runtime_;
  std::deque<std::pair<std::string, Askers>> waiting_;  // With their folder.
  bool is_looking_ = false;
};

}  // namespace patchcensus
