// Lets only so many blocking calls onto the loop's threads at once. With one gate for the store
// and another for the ledger, a store that hangs cannot take the threads that the ledger needs.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <set>

#include "base/hang_watch.h"

namespace patchcensus {

class Gate {
 public:
  // One user's calls leave `spare` places to the others.
  Gate(Loop& loop, size_t width, size_t spare = 0)
      : watch_(loop), free_(width), most_per_user_(width - spare) {}

  struct Call {
    std::shared_ptr<HangWatch::Step> step;  // Null while it waits for a place.
  };

  // Like offload_for. Those that must wait go in the order of their coming. A call that hangs gives
  // up its place.
  template <class Work, class Then>
  std::shared_ptr<const Call> offload(
      const std::string& user, Work work, Then then, const std::function<void()>& on_hang = [] {}) {
    const auto leave = [this, user, has_left = std::make_shared<bool>()] {
      if (std::exchange(*has_left, true)) return;
      ++free_;
      inside_.erase(inside_.find(user));
      let_in();
    };
    auto end = [leave, then = std::move(then)](auto&& value) mutable {
      leave();
      then(std::forward<decltype(value)>(value));
    };
    const auto call = std::make_shared<Call>();
    auto begin = [this, call, user, leave, on_hang, work = std::move(work),
                  end = std::move(end)]() mutable {
      call->step = watch_.offload(user, std::move(work), std::move(end), [leave, on_hang] {
        leave();
        on_hang();
      });
    };
    waiting_.emplace_back(user, std::move(begin));
    let_in();
    return call;
  }

  // For a request, which holds its user's turn until it is answered. If the work hangs, `then` is
  // given an error in place of its Result.
  template <class Work, class Then>
  void offload_or_give_up(const std::string& user, Work work, Then then) {
    using Value = std::invoke_result_t<Work>;
    // NOLINTNEXTLINE(performance-unnecessary-value-param): clang-tidy 19 misses the move.
    const auto first = [then = std::move(then), is_over = std::make_shared<bool>()](Value value) {
      if (!std::exchange(*is_over, true)) then(std::move(value));
    };
    offload(user, std::move(work), first, [first] { first(hung_store_call()); });
  }

  // For how long it has been under way with no sign of life.
  [[nodiscard]] Duration silence_of(const Call& call) {
    return call.step ? watch_.silence_of(*call.step) : Duration{};
  }

 private:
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

  HangWatch watch_;
  size_t free_;
  size_t most_per_user_;
  std::multiset<std::string> inside_;  // The user of each call that is under way.
  std::deque<std::pair<std::string, std::function<void()>>> waiting_;
};

}  // namespace patchcensus
