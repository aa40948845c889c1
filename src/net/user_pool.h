// Threads for work that blocks or computes, of which one user gets only a few at a time. The rest
// of that user's work waits in a queue of its own, so it delays nobody else's. Its processor time
// is charged to the user (time_account.h).
#pragma once

#include <deque>
#include <list>
#include <map>
#include <string>

#include "net/offload_pool.h"
#include "net/store_call.h"

namespace patchcensus {

class UserPool {
 public:
  struct Settings {
    size_t threads = 1;
    size_t threads_per_user = 1;
    int niceness = 0;                                               // As for nice(1).
    std::optional<Duration> idle_limit = std::chrono::seconds(60);  // See OffloadPool.

    // For a pool whose work no HangWatch sees. Whenever work is posted, it replaces the threads
    // that hang inside a call to the store.
    bool replaces_hung_threads = false;
  };

  explicit UserPool(const Settings& settings);

  // May be called from any thread. Without a user it is the process's own work, which is neither
  // limited nor charged.
  void post(const std::string& user, std::function<void()> work);

  // As in Loop.
  void count_lost_thread(const std::string& user, int change);

  // How many threads all pools have replaced by themselves, and not got back.
  [[nodiscard]] static int threads_lost_in_store_calls();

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

  struct Errand {
    User* user = nullptr;
    StoreCalls calls;
    bool is_lost = false;
  };

  void start_next(User& user);
  void run_watched(User& user, const std::function<void()>& work);
  void set_lost(Errand& errand, bool is_lost);

  const Settings settings_;
  std::mutex mutex_;
  std::map<std::string, User> users_;
  std::list<Errand> watched_;
  OffloadPool threads_;
};

}  // namespace patchcensus
