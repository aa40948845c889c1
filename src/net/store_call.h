// Marks the time that a thread spends inside a call to the store.
//
// A download also waits for its client, for as long as that likes. So of the API's threads, only
// one that is silent inside such a call may be taken to hang (user_pool.h).
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/pulse.h"

namespace patchcensus {

// One thread makes the calls, and one other at a time may ask about them.
class StoreCalls {
 public:
  using Clock = std::chrono::steady_clock;

  // While it lives, its thread's calls and signs of life go to `calls`.
  class Scope {
   public:
    explicit Scope(StoreCalls& calls) : watched_(&calls.pulse_) { current = &calls; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current = nullptr; }

   private:
    Pulse::Scope watched_;
  };

  static void on_call() {
    if (current == nullptr) return;
    current->signs_seen_ = current->pulse_.signs();
    current->last_life_ = Clock::now();
    ++current->under_way_;
  }
  static void on_return() {
    if (current != nullptr) --current->under_way_;
  }

  // Zero unless a call is under way.
  [[nodiscard]] Clock::duration silence() {
    if (under_way_ == 0) return {};
    const uint64_t signs = pulse_.signs();
    if (signs_seen_.exchange(signs) != signs) last_life_ = Clock::now();
    return Clock::now() - last_life_.load();
  }

 private:
  static inline constinit thread_local StoreCalls* current = nullptr;

  Pulse pulse_;
  std::atomic<int> under_way_ = 0;
  std::atomic<uint64_t> signs_seen_ = 0;
  std::atomic<Clock::time_point> last_life_;
};

}  // namespace patchcensus
