// Threads for work that blocks or computes, started as they are needed.
//
// The thread that finished last is woken first, as its caches, buffers and connections are warm.
// One whose priority has been lowered (time_account.h) is kept for overdrawn accounts.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "base/loop.h"

namespace patchcensus {

class TimeAccount;

// If this is a pool's thread, it ends after its present work, which frees its scratch buffers.
// Unless it `must_trim` the heap, they stay in the process for as long as other work goes on.
void retire_this_thread(bool must_trim = true);

// Runs brief `work` on a thread of ordinary priority that lasts as long as the process, and waits.
void on_lasting_thread(const std::function<void()>& work);

class OffloadPool {
 public:
  // A thread that is idle for `idle_limit` ends, which gives its working memory back to the system.
  OffloadPool(size_t most_threads, std::optional<Duration> idle_limit)
      : most_threads_(most_threads), idle_limit_(idle_limit) {}
  ~OffloadPool() { join(); }

  // Work gets a thread in the order given. Its processor time is charged to the account, if any.
  void post(std::function<void()> work, TimeAccount* account = nullptr);

  void change_most_threads(int change);

  // Drops the work that has not begun, waits for the rest, and takes no more.
  void join();

  // The same, but it waits for nothing. Requires: the process ends before the pool is destroyed.
  void abandon();

 private:
  struct Errand {
    std::function<void()> work;
    TimeAccount* account = nullptr;
  };

  struct Hand {
    std::optional<Errand> next;
    std::thread thread;
    std::condition_variable wake;
    bool is_low = false;
    bool is_dismissed = false;
    std::atomic<bool> has_ended = false;
  };

  void hand_out();
  [[nodiscard]] Hand& hand_for(const Errand& errand);
  [[nodiscard]] Hand& add_hand();
  void dismiss(Hand& hand);
  void serve(Hand& hand);

  size_t most_threads_;
  std::optional<Duration> idle_limit_;
  std::mutex mutex_;
  std::deque<Errand> waiting_;
  std::list<Hand> hands_;
  std::vector<Hand*> idle_;
  size_t busy_ = 0;
  bool joining_ = false;
};

}  // namespace patchcensus
