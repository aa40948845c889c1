#include "store/s3/read_policy.h"

#include <algorithm>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// Fewer replies would let a bucket that refuses a fifth by chance lower the pace too often.
constexpr int replies_of_a_window = 32;
constexpr Duration shortest_window = 250ms;
constexpr int successes_of_a_recovery = 16;
constexpr Duration forget_pace_after = 5s;

constexpr double least_reads_per_second = 20;
constexpr Duration longest_burst = 250ms;
constexpr Duration longest_wait_for_pace = 1s;

constexpr Duration least_patience = 50ms;
constexpr Duration most_patience = 2s;
constexpr uint64_t reads_of_a_first_guess = 25;
constexpr double repeats_per_read = 0.1;

constexpr double free_retries_per_second = 10;

// Blocks, large ranges, and whole objects, whose size nobody knows.
size_t class_of_size(uint64_t size_bytes) {
  return size_bytes <= 256 << 10 ? 0 : size_bytes < UINT64_MAX ? 1 : 2;
}

}  // namespace

std::optional<Instant> ReadPolicy::reserve(size_t reads, Instant now) {
  const std::lock_guard lock(mutex_);
  if (now - last_reply_ > forget_pace_after) reads_per_second_.reset();
  if (!reads_per_second_) return now;
  const Instant turn = std::max(paid_until_, now - longest_burst);
  if (turn > now + longest_wait_for_pace) return std::nullopt;
  paid_until_ = turn + ceil<Duration>(Seconds(static_cast<double>(reads) / *reads_per_second_));
  return std::max(turn, now);
}

void ReadPolicy::on_reply(bool is_busy, Instant now) {
  const std::lock_guard lock(mutex_);
  if (now - std::exchange(last_reply_, now) > forget_pace_after) replies_ = refusals_ = 0;
  if (replies_++ == 0) window_began_ = now;
  refusals_ += is_busy ? 1 : 0;
  successes_in_a_row_ = is_busy ? 0 : successes_in_a_row_ + 1;
  // At the lowest pace a window takes 1.6 s, and one that began in an outage would not raise it.
  if (reads_per_second_ &&
      *reads_per_second_ * Seconds(shortest_window).count() < replies_of_a_window &&
      successes_in_a_row_ >= successes_of_a_recovery) {
    *reads_per_second_ *= 2;
    replies_ = refusals_ = successes_in_a_row_ = 0;
  }
  if (replies_ < replies_of_a_window || now - window_began_ < shortest_window) return;
  adapt(Seconds(now - window_began_).count());
  replies_ = refusals_ = 0;
}

// If a lower pace leaves the share of refusals as it was, this node is not their cause. It then
// tolerates more of them, or a bucket that refuses half of all reads would get almost none.
void ReadPolicy::adapt(double seconds) {
  const double refused = static_cast<double>(refusals_) / replies_;
  const double sent_per_second = replies_ / seconds;
  if (refused > tolerance_) {
    reads_per_second_ = std::max(least_reads_per_second, 1.25 * (1 - refused) * sent_per_second);
    tolerance_ = std::min(tolerance_ + 0.15, 0.7);
    return;
  }
  if (refused <= usual_tolerance) tolerance_ = usual_tolerance;
  if (!reads_per_second_) return;
  *reads_per_second_ *= refusals_ == 0 ? 2 : 1.1;
  if (*reads_per_second_ > 3 * sent_per_second) reads_per_second_.reset();
}

// Each read lowers it by 0.3%, and each late one raises it by a tenth. The first few lower it
// faster, or a node that reads little would keep its first guess for minutes.
Duration ReadPolicy::patience_for(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  repeats_ = std::min(repeats_ + repeats_per_read, most_repeats);
  Duration& patience = patience_[class_of_size(size_bytes)];
  const int per_mille = reads_[class_of_size(size_bytes)]++ < reads_of_a_first_guess ? 980 : 997;
  return std::exchange(patience, std::max(least_patience, patience * per_mille / 1000));
}

// The reads of one batch are late together, and must not raise it once for each.
bool ReadPolicy::may_repeat(uint64_t size_bytes, Duration silence) {
  const std::lock_guard lock(mutex_);
  Duration& patience = patience_[class_of_size(size_bytes)];
  patience = std::clamp<Duration>(std::min(silence, patience) * 11 / 10, patience, most_patience);
  if (repeats_ < 1 || reads_per_second_) return false;
  --repeats_;
  return true;
}

void ReadPolicy::on_success() {
  const std::lock_guard lock(mutex_);
  retries_ = std::min(retries_ + 1, most_retries);
}

bool ReadPolicy::may_retry(Instant now) {
  const std::lock_guard lock(mutex_);
  const Seconds since = now - std::exchange(retries_counted_, now);
  retries_ = std::min(retries_ + since.count() * free_retries_per_second, most_retries);
  if (retries_ < 1) return false;
  --retries_;
  return true;
}

}  // namespace patchcensus
