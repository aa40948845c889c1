// Notices that calls to a disk do not return, so that further threads can keep away from it.
#pragma once

#include <chrono>
#include <list>
#include <mutex>

namespace patchcensus {

// For many threads at once.
class DiskCalls {
 public:
  using Clock = std::chrono::steady_clock;

  // Held during one call.
  class Call {
   public:
    explicit Call(DiskCalls& all) : all_(all) {
      const std::lock_guard lock(all_.mutex_);
      place_ = all_.began_.insert(all_.began_.end(), Clock::now());
    }
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() {
      const std::lock_guard lock(all_.mutex_);
      all_.began_.erase(place_);
    }

   private:
    DiskCalls& all_;
    std::list<Clock::time_point>::iterator place_;
  };

  // Whether a call has been under way for 10 s. That is before a task that made it is begun again.
  [[nodiscard]] bool one_hangs() {
    const std::lock_guard lock(mutex_);
    return !began_.empty() && Clock::now() - began_.front() > std::chrono::seconds(10);
  }

 private:
  std::mutex mutex_;
  std::list<Clock::time_point> began_;  // The oldest first.
};

}  // namespace patchcensus
