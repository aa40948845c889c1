// Threads for work that blocks or computes, started as they are needed.
//
// The thread that finished last is woken first, as its caches, buffers and connections are warm.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "base/loop.h"

namespace patchcensus {

// If this is a pool's thread, it ends after its present work, which frees its scratch buffers.
void retire_this_thread();

class OffloadPool {
 public:
  // A thread that is idle for `idle_limit` ends, which gives its working memory back to the system.
  // For `give_way_after`, see give_way.h.
  OffloadPool(size_t most_threads, std::optional<Duration> idle_limit, Duration give_way_after = {})
      : most_threads_(most_threads), idle_limit_(idle_limit), give_way_after_(give_way_after) {}
  ~OffloadPool() { join(); }

  // Work begins in the order given.
  void post(std::function<void()> work);

  // Drops the work that has not begun, waits for the rest, and takes no more.
  void join();

  // The same, but it waits for nothing. Requires: the process ends before the pool is destroyed.
  void abandon();

 private:
  struct Hand {
    std::thread thread;
    std::condition_variable wake;
    bool is_idle = false;
    bool has_ended = false;
  };

  void add_hand(size_t most);
  void serve(Hand& hand);

  size_t most_threads_;
  std::optional<Duration> idle_limit_;
  Duration give_way_after_;
  std::mutex mutex_;
  std::deque<std::function<void()>> waiting_;
  std::list<Hand> hands_;
  std::vector<Hand*> idle_;
  bool joining_ = false;
};

}  // namespace patchcensus
