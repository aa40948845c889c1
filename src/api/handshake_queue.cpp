#include "api/handshake_queue.h"

#include <utility>

namespace patchcensus {

void HandshakeQueue::add(const std::string& address, Step step) {
  std::deque<Step>& steps = steps_[address];
  if (steps.empty()) turns_.push_back(address);
  steps.push_back(std::move(step));
  plan_next_step();
}

void HandshakeQueue::plan_next_step() {
  if (!turns_.empty() && !std::exchange(is_planned_, true)) post_([this] { run_next_step(); });
}

void HandshakeQueue::run_next_step() {
  for (bool has_worked = false; !has_worked && !turns_.empty();) {
    const auto first = steps_.find(turns_.front());
    std::deque<Step>& steps = first->second;
    while (!has_worked && !steps.empty()) {
      has_worked = steps.front()();
      steps.pop_front();
    }
    turns_.pop_front();
    if (steps.empty()) {
      steps_.erase(first);
    } else {
      turns_.push_back(first->first);
    }
  }
  is_planned_ = false;
  plan_next_step();
}

}  // namespace patchcensus
