#pragma once

#include <condition_variable>
#include <mutex>

namespace patchcensus {

// Makes threads wait until the memory that they are about to use fits, so that more threads need
// no more memory.
class ByteBudget {
 public:
  explicit ByteBudget(uint64_t bytes) : limit_bytes_(bytes) {}

  // Holds some of the budget while it lives. One that is too large waits until it is alone.
  class Share {
   public:
    Share(ByteBudget& budget, uint64_t bytes) : budget_(budget), bytes_(bytes) {
      std::unique_lock lock(budget.mutex_);
      budget.freed_.wait(lock, [&] {
        return budget.held_bytes_ == 0 || budget.held_bytes_ + bytes <= budget.limit_bytes_;
      });
      budget.held_bytes_ += bytes;
    }
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() {
      const std::lock_guard lock(budget_.mutex_);
      budget_.held_bytes_ -= bytes_;
      budget_.freed_.notify_all();
    }

   private:
    ByteBudget& budget_;
    uint64_t bytes_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  uint64_t limit_bytes_;
  uint64_t held_bytes_ = 0;
};

}  // namespace patchcensus
