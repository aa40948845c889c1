// Lets only so many blocking calls onto the loop's threads at once. With one gate for the store
// and another for the ledger, a store that hangs cannot take the threads that the ledger needs.
#pragma once

#include <deque>
#include <functional>

#include "base/loop.h"

namespace patchcensus {

class Gate {
 public:
  Gate(Loop& loop, size_t width) : loop_(loop), free_(width) {}

  // Like offload_for. Those that must wait go in the order of their coming.
  template <class Work, class Then>
  void offload(Work work, Then then) {
    waiting_.emplace_back([this, work = std::move(work), then = std::move(then)]() mutable {
      offload_for(loop_, std::move(work), [this, then = std::move(then)](auto&& value) mutable {
        ++free_;
        let_in();
        then(std::forward<decltype(value)>(value));
      });
    });
    let_in();
  }

 private:
  void let_in() {
    if (free_ == 0 || waiting_.empty()) return;
    --free_;
    const auto begin = std::move(waiting_.front());
    waiting_.pop_front();
    begin();
  }

  Loop& loop_;
  size_t free_;
  std::deque<std::function<void()>> waiting_;
};

}  // namespace patchcensus
