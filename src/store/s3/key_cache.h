// Keeps the keys that were found, and renews them halfway through what is left of their life.
//
// A renewal runs on a thread of its own, so requests wait only if there are no valid keys. If it
// fails, the old keys serve until they expire. An outage of whoever gives them out is thus
// unnoticed for up to half their life.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "store/s3/key_search.h"

namespace patchcensus {

// May be used from many threads. Requires: a shared_ptr owns it.
class KeyCache : public std::enable_shared_from_this<KeyCache> {
 public:
  using Time = std::chrono::sys_seconds;

  KeyCache(std::function<Result<FoundKeys>()> find, std::function<Time()> now)
      : find_(std::move(find)), now_(std::move(now)) {}

  // One for the whole process, however many buckets and files it opens.
  [[nodiscard]] static std::shared_ptr<KeyCache> shared(const KeySearch& search);

  // Problem::not_found only if there have never been any.
  [[nodiscard]] Result<FoundKeys> keys();

  // After a server has refused the keys. Waits for a new search, unless one has only just ended.
  [[nodiscard]] Result<FoundKeys> fresh_keys();

 private:
  [[nodiscard]] bool has_valid_keys() const;
  [[nodiscard]] Result<FoundKeys> outcome() const;
  void begin_search();
  void end_search(Result<FoundKeys> found);

  const std::function<Result<FoundKeys>()> find_;
  const std::function<Time()> now_;
  std::mutex mutex_;
  std::condition_variable search_has_ended_;
  bool is_searching_ = false;
  std::chrono::steady_clock::time_point search_is_late_;
  std::optional<FoundKeys> keys_;
  std::optional<Error> failure_;  // Of the last search.
  Time searched_;
  Time renewal_;
};

}  // namespace patchcensus
