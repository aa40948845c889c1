// Notices that this node has lost the store, and then fails calls at once instead of letting each
// wait for its own timeout while it holds a thread.
//
// A store that denies a call counts as one that did not answer.
// A store that is only slow never opens the breaker: that takes a call that has really failed, and
// half a second in which no other call has been answered.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/loop.h"
#include "base/memory_ceiling.h"
#include "base/pulse.h"
#include "base/result.h"

namespace patchcensus {

// A store that has answered nothing for this long may be out of this node's reach.
inline constexpr Duration store_silence_limit = std::chrono::milliseconds(500);

// May be used from many threads.
class CircuitBreaker {
 public:
  explicit CircuitBreaker(std::function<Instant()> now) : now_(std::move(now)) {}

  // Makes the call, unless the breaker is open.
  template <class Call>
  auto guard(Call call) -> decltype(call()) {
    TRY(check_closed());
    return probe(call);
  }

  // Makes the call in any case. An answer closes the breaker.
  template <class Call>
  auto probe(Call call) -> decltype(call()) {
    const NoMemoryCeiling uninterrupted;
    on_call();
    auto outcome = call();
    // A key that was withdrawn, or a changed policy, is this node's trouble and not a job's.
    if (!outcome && outcome.error().problem == Problem::denied) {
      outcome.error().problem = Problem::unavailable;
    }
    const bool failed = !outcome && outcome.error().problem == Problem::unavailable;
    if (!failed) show_life();
    on_return(failed ? std::optional(outcome.error()) : std::nullopt);
    return outcome;
  }

  // For how long calls have been waiting or failing, with none answered.
  [[nodiscard]] Duration silence() const;

 private:
  [[nodiscard]] Result<> check_closed() const;
  void on_call();
  void on_return(std::optional<Error> failure);

  const std::function<Instant()> now_;
  mutable std::mutex mutex_;
  size_t calls_ = 0;  // That have not returned.
  std::optional<Instant> silent_since_;
  std::optional<Error> failure_;  // Of the call that returned last.
  Instant returned_;
};

}  // namespace patchcensus
