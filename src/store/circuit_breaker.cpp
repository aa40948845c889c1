#include "store/circuit_breaker.h"

#include "store/s3_store.h"

namespace patchcensus {
namespace {

// Unless the node has probed its store within this time, the next call is the probe.
constexpr Duration try_again_after = std::chrono::seconds(1);

}  // namespace

Duration CircuitBreaker::silence() const {
  const std::lock_guard lock(mutex_);
  return silent_since_ ? now_() - *silent_since_ : Duration{};
}

Result<> CircuitBreaker::check_closed() const {
  if (silence() < store_silence_limit) return {};
  const std::lock_guard lock(mutex_);
  // A busy bucket may throttle some keys alone, and its client slows down by itself.
  if (!failure_ || says_bucket_is_busy(*failure_)) return {};
  if (calls_ > 0 || now_() - returned_ < try_again_after) return fail(*failure_);
  return {};
}

void CircuitBreaker::on_call() {
  const std::lock_guard lock(mutex_);
  ++calls_;
  if (!silent_since_) silent_since_ = now_();
}

void CircuitBreaker::on_return(std::optional<Error> failure) {
  const std::lock_guard lock(mutex_);
  --calls_;
  returned_ = now_();
  failure_ = std::move(failure);
  if (!failure_) silent_since_ = calls_ > 0 ? std::optional(returned_) : std::nullopt;
}

}  // namespace patchcensus
