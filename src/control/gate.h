// Lets only so many blocking calls onto the loop's threads at once. With one gate for the store
// and another for the ledger, a store that is slow cannot take the threads that the ledger needs.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "base/loop.h"

namespace patchcensus {

class Gate {
 public:
  // One user's calls leave `spare` places to the others.
  Gate(Loop& loop, size_t width, size_t spare = 0)
      : loop_(loop), free_(width), most_per_user_(width - spare) {}

  // The gate in which a call holds its place, or null once it has ended.
  using Place = std::shared_ptr<Gate*>;

  // Like offload_for. Those that must wait go in the order of their coming.
  template <class Work, class Then>
  void offload(const std::string& user, Work work, Then then, const Place& place = nullptr) {
    auto end = [this, user, place, then = std::move(then)](auto&& value) mutable {
      (place ? std::exchange(*place, nullptr) : this)->let_out(user);
      then(std::forward<decltype(value)>(value));
    };
    auto begin = [this, user, work = std::move(work), end = std::move(end)]() mutable {
      offload_for(loop_, user, std::move(work), std::move(end));
    };
    waiting_.emplace_back(user, std::move(begin));
    let_in();
  }

  // Takes over a call that is under way in another gate, if there is room for it here.
  [[nodiscard]] bool adopt(const std::string& user, const Place& place) {
    if (*place == nullptr || *place == this || free_ == 0 || inside_.count(user) >= most_per_user_)
      return false;
    --free_;
    inside_.insert(user);
    std::exchange(*place, this)->let_out(user);
    return true;
  }

 private:
  void let_out(const std::string& user) {
    ++free_;
    inside_.erase(inside_.find(user));
    let_in();
  }

  void let_in() {
    if (free_ == 0) return;
    const auto next = std::ranges::find_if(
        waiting_, [this](const auto& call) { return inside_.count(call.first) < most_per_user_; });
    if (next == waiting_.end()) return;
    --free_;
    inside_.insert(next->first);
    const auto begin = std::move(next->second);
    waiting_.erase(next);
    begin();
  }

  Loop& loop_;
  size_t free_;
  size_t most_per_user_;
  std::multiset<std::string> inside_;  // The user of each call that is under way.
  std::deque<std::pair<std::string, std::function<void()>>> waiting_;
};

}  // namespace patchcensus
