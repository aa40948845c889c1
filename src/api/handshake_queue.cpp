#include "api/handshake_queue.h"

#include <algorithm>
#include <utility>

namespace patchcensus {

void HandshakeQueue::add(const std::string& address, Step step) {
  std::deque<Waiting>& steps = steps_[address];
  if (steps.empty()) turns_.push_back(address);
  steps.push_back({std::move(step), ++steps_added_});
  if (++waiting_ > most_waiting_) drop_one();
  plan_next_step();
}

void HandshakeQueue::drop_one() {
  const auto fullest = std::ranges::max_element(steps_, {}, [](const auto& each) {
    return std::pair(each.second.size(), UINT64_MAX - each.second.front().number);
  });
  const Step step = std::move(fullest->second.front().step);
  fullest->second.pop_front();
  --waiting_;
  if (fullest->second.empty()) {
    std::erase(turns_, fullest->first);
    steps_.erase(fullest);
  }
  step(/*may_go_on=*/false);
}

void HandshakeQueue::plan_next_step() {
  if (!turns_.empty() && !std::exchange(is_planned_, true)) post_([this] { run_next_step(); });
}

void HandshakeQueue::run_next_step() {
  for (bool has_worked = false; !has_worked && !turns_.empty();) {
    const auto first = steps_.find(turns_.front());
    std::deque<Waiting>& steps = first->second;
    while (!has_worked && !steps.empty()) {
      has_worked = steps.front().step(/*may_go_on=*/true);
      --waiting_;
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
