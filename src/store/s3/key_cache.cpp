#include "store/s3/key_cache.h"

#include <algorithm>
#include <map>
#include <thread>

#include "base/pulse.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

constexpr seconds least_between_searches = 2s;
constexpr seconds most_after_a_failure = 30s;
constexpr seconds files_are_read_every = 5min;  // Their keys state no expiry, yet may be replaced.

// Callers that waited much longer for a renewal would be given up, and would blame the store.
constexpr seconds usual_search = 3s;

// A request takes time to arrive, and the server's clock may be ahead of ours.
constexpr seconds widest_margin = 1min;

}  // namespace

std::shared_ptr<KeyCache> KeyCache::shared(const KeySearch& search) {
  static std::mutex mutex;
  static auto* const all = new std::map<KeySearch, std::shared_ptr<KeyCache>>;  // Outlives main.
  const std::lock_guard lock(mutex);
  std::shared_ptr<KeyCache>& cache = (*all)[search];
  if (!cache) {
    cache = std::make_shared<KeyCache>([search] { return find_keys(search); },
                                       [] { return Time(seconds(std::time(nullptr))); });
  }
  return cache;
}

Result<FoundKeys> KeyCache::keys() {
  std::unique_lock lock(mutex_);
  if (has_valid_keys()) {
    if (now_() >= renewal_) begin_search();
    return *keys_;
  }
  if (!keys_ && !failure_) {
    lock.unlock();
    return fresh_keys();
  }
  begin_search();
  if (search_has_ended_.wait_until(lock, search_is_late_, [&] { return !is_searching_; })) {
    return outcome();
  }
  if (!keys_)
    return fail(Error{Problem::unavailable, failure_.value().message});  // It may be over.
  return fail(Problem::unavailable,
              "The keys for S3 from {} have expired, and it is slow to give new ones; check that "
              "it does not hang.",
              keys_->origin);
}

Result<FoundKeys> KeyCache::fresh_keys() {
  std::unique_lock lock(mutex_);
  begin_search();
  // A search has time limits of its own, and its error names the cause. That of a hang would not.
  while (!search_has_ended_.wait_for(lock, 100ms, [&] { return !is_searching_; })) show_life();
  return outcome();
}

bool KeyCache::has_valid_keys() const {
  return keys_ && (!keys_->expiry || now_() < *keys_->expiry);
}

// What has worked before may well work again, so work waits for it.
Result<FoundKeys> KeyCache::outcome() const {
  if (!failure_) return keys_.value();
  return fail(keys_ ? Error{Problem::unavailable, failure_->message} : *failure_);
}

void KeyCache::begin_search() {
  if (is_searching_ || std::chrono::abs(now_() - searched_) < least_between_searches) return;
  std::thread([self = shared_from_this()] {
    // That thread closes its connections as it ends. Those who wait must not exit meanwhile.
    Result<FoundKeys> found;
    std::thread([&] { found = self->find_(); }).join();
    self->end_search(std::move(found));
  }).detach();
  is_searching_ = true;
  search_is_late_ = std::chrono::steady_clock::now() + usual_search;
}

void KeyCache::end_search(Result<FoundKeys> found) {
  const std::lock_guard lock(mutex_);
  searched_ = now_();
  failure_ = found ? std::nullopt : std::optional(found.error());
  if (found) {
    if (auto& expiry = found->expiry) *expiry -= std::min(widest_margin, (*expiry - searched_) / 4);
    keys_ = std::move(*found);
  }
  const seconds pause =
      keys_ && keys_->expiry ? (*keys_->expiry - searched_) / 2 : files_are_read_every;
  renewal_ = searched_ + (failure_ ? std::min(pause, most_after_a_failure) : pause);
  is_searching_ = false;
  search_has_ended_.notify_all();
}

}  // namespace patchcensus
