// Spreads numbered pieces of work over threads. FirstError (first_error.h) can stop them early.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "base/pulse.h"

namespace patchcensus {

// Runs `work` on that many threads, of which the caller's is one. It is given a function that
// returns each of the numbers below `count` once, to whichever thread asks first, and then nothing.
void in_parallel(size_t threads, size_t count, const auto& work) {
  std::atomic<size_t> taken = 0;
  const auto next = [&] {
    show_life();
    const size_t number = taken++;
    return number < count ? std::optional(number) : std::nullopt;
  };
  std::vector<std::jthread> others;
  for (size_t i = 1; i < std::min(threads, count); ++i) {
    others.emplace_back([&, pulse = Pulse::of_this_thread()] {
      const Pulse::Scope same_pulse(pulse);
      work(next);
    });
  }
  work(next);
}

}  // namespace patchcensus
