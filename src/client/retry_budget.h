// Keeps a client from adding to an overload with its retries (journal/bounded-queues.md).
//
// A node that has died should cost no time, so a retry on the next node is made at once. But each
// spends a token, and only successes earn them back. Without a token, the client pauses before
// every retry, and waits longer for each answer. It does not give up any sooner.
//
// python/patchcensus/retries.py and r/R/retries.R have the same rules.
#pragma once

#include <algorithm>
#include <chrono>
#include <mutex>
#include <random>

namespace patchcensus {

// May be used from many threads at once.
class RetryBudget {
 public:
  void on_success() {
    const std::lock_guard lock(mutex_);
    tokens_ = std::min(tokens_ + tokens_per_success, most_tokens);
  }

  // Call this for each try that has failed. Says whether the next may follow at once.
  [[nodiscard]] bool on_failure() {
    const std::lock_guard lock(mutex_);
    const bool had_token = tokens_ >= 1;
    tokens_ -= had_token ? 1 : 0;
    return had_token;
  }

  [[nodiscard]] bool is_spent() {
    const std::lock_guard lock(mutex_);
    return tokens_ < 1;
  }

  // It doubles with each pause for one request. Its length varies, so that the clients whom one
  // outage has stopped do not come back together.
  [[nodiscard]] std::chrono::milliseconds pause(int earlier_pauses) {
    const std::lock_guard lock(mutex_);
    const int longest_ms = std::min(first_pause_ms << std::min(earlier_pauses, 10), most_pause_ms);
    return std::chrono::milliseconds(
        std::uniform_int_distribution(longest_ms / 2, longest_ms)(dice_));
  }

 private:
  static constexpr double most_tokens = 10;
  static constexpr double tokens_per_success = 0.2;
  static constexpr int first_pause_ms = 100;
  static constexpr int most_pause_ms = 2'000;

  std::mutex mutex_;
  double tokens_ = most_tokens;
  std::minstd_rand dice_{std::random_device()()};
};

}  // namespace patchcensus
