// When a node sends a bucket a read, repeats a slow one, and tries a failed one again
// (journal/bucket-client.md). It has no clock of its own, and none of it can change an answer.
//
//     Pace      There is no limit until the bucket refuses over a third of the reads as too many.
//               The node then sends a quarter more than the bucket took, and speeds up again.
//     Repeats   A read that is silent for longer than 97% of those of its size is sent again.
//               One in ten may be, and none while the pace is limited.
//     Retries   Each answer earns one, so a bucket that refuses all gets each call only once.
#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "base/loop.h"

namespace patchcensus {

// May be used from many threads.
class ReadPolicy {
 public:
  // When these reads may be sent. Nothing if that is so late that they should fail at once.
  [[nodiscard]] std::optional<Instant> reserve(size_t reads, Instant now);

  // For each read that the bucket has answered, with SlowDown or otherwise.
  void on_reply(bool is_busy, Instant now);

  // How long a new read of that size may be silent. Each call earns a part of a repeat.
  [[nodiscard]] Duration patience_for(uint64_t size_bytes);

  // For a read that has been silent for that long.
  [[nodiscard]] bool may_repeat(uint64_t size_bytes, Duration silence);

  // These two are for calls of any kind.
  void on_success();
  [[nodiscard]] bool may_retry(Instant now);

 private:
  static constexpr double usual_tolerance = 1.0 / 3;
  static constexpr double most_retries = 100;
  static constexpr double most_repeats = 30;

  void adapt(double seconds);

  std::mutex mutex_;
  std::optional<double> reads_per_second_;
  Instant paid_until_;
  Instant window_began_;
  Instant last_reply_;
  int replies_ = 0;  // In this window.
  int refusals_ = 0;
  int successes_in_a_row_ = 0;
  double tolerance_ = usual_tolerance;  // The share of refusals that does not lower the pace.

  static constexpr Duration first_patience = std::chrono::milliseconds(200);
  std::array<Duration, 3> patience_{first_patience, first_patience, first_patience};  // By size.
  std::array<uint64_t, 3> reads_{};
  double repeats_ = most_repeats;  // A process that has just started has the coldest caches.
  double retries_ = most_retries;
  Instant retries_counted_;
};

}  // namespace patchcensus
