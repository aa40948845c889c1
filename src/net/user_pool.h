// Threads for work that blocks or computes, of which one user gets only a few at a time. The rest
// of that user's work waits in a queue of its own, so it delays nobody else's. Its processor time
// is charged to the user (time_account.h).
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
    int niceness = 0;                                               // As for nice(1).
    std::optional<Duration> idle_limit = std::chrono::seconds(60);  // See OffloadPool.
  };

  explicit UserPool(const Settings& settings);

  // May be called from any thread. Without a user it is the process's own work, which is neither
  // limited nor charged.
  void post(const std::string& user, std::function<void()> work);

  // As in Loop.
  void count_lost_thread(const std::string& user, int change);

  // Drops the work that has not begun, and waits for the rest.
  void join() { threads_.join(); }
  void abandon() { threads_.abandon(); }

 private:
  struct User {
    std::deque<std::function<void()>> waiting;
    size_t running = 0;
    size_t lost = 0;  // Of those.
    TimeAccount* account = nullptr;
  };

  void start_next(User& user);

  const Settings settings_;
  std::mutex mutex_;
  std::map<std::string, User> users_;
  OffloadPool threads_;
};

}  // namespace patchcensus
