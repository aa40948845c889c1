// Threads for work that blocks or computes, of which one user gets only a few at a time. The rest
// of that user's work waits in a queue of its own, so it delays nobody else's.
//
// The kernel shares cores between threads, and not between users. So only one of a user's threads
// has the pool's priority, and the others take the time that is left.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "net/offload_pool.h"

namespace patchcensus {

class UserPool {
 public:
  struct Settings {
    size_t threads = 1;
    size_t threads_per_user = 1;
    int niceness = 0;  // As for nice(1).
  };

  explicit UserPool(const Settings& settings);

  // May be called from any thread.
  void post(const std::string& user, std::function<void()> work);

  // Drops the work that has not begun, and waits for the rest.
  void join() {
    first_threads_.join();
    further_threads_.join();
  }

 private:
  struct User {
    std::deque<std::function<void()>> waiting;
    size_t running = 0;
    bool has_first_thread = false;
  };

  void start_next(User& user);

  const Settings settings_;
  std::mutex mutex_;
  std::map<std::string, User> users_;
  OffloadPool first_threads_;
  OffloadPool further_threads_;  // A thread cannot raise its priority again, so these are apart.
};

}  // namespace patchcensus
