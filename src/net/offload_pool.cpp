#include "net/offload_pool.h"

#include <malloc.h>
#include <utility>

#include "net/give_way.h"
#include "net/signal_stack.h"

namespace patchcensus {
namespace {

constinit thread_local bool is_retired = false;

// The first of a thread's own objects, and so the last to go.
struct TrimAtThreadEnd {
  // Where malloc is replaced, as by a sanitizer, the first trim is what sets up glibc's heap, and
  // it crashes if another thread trims meanwhile.
  TrimAtThreadEnd() {
    static std::once_flag first;
    std::call_once(first, malloc_trim, 0);
  }
  // A thread that ends only because it gave way leaves its memory to the one that replaces it.
  ~TrimAtThreadEnd() {
    if (!GiveWay::has_happened() || is_retired) malloc_trim(0);
  }
};

}  // namespace

void retire_this_thread() {
  is_retired = true;
}

void OffloadPool::post(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  if (joining_) return;
  waiting_.push_back(std::move(work));
  if (!idle_.empty()) {
    idle_.back()->is_idle = false;
    idle_.back()->wake.notify_one();
    return idle_.pop_back();
  }
  add_hand(most_threads_);
}

// Requires: the mutex is held.
void OffloadPool::add_hand(size_t most) {
  hands_.remove_if([](Hand& hand) {
    if (hand.has_ended) hand.thread.join();
    return hand.has_ended;
  });
  if (hands_.size() >= most) return;
  Hand& hand = hands_.emplace_back();
  hand.thread = std::thread([this, &hand] { serve(hand); });
}

void OffloadPool::serve(Hand& hand) {
  thread_local const TrimAtThreadEnd trim;
  const SignalStack signal_stack;
  GiveWay give_way(give_way_after_);
  std::unique_lock lock(mutex_);
  while (!joining_) {
    if (GiveWay::has_happened() || is_retired) {
      if (!waiting_.empty()) add_hand(most_threads_ + 1);  // It takes this thread's place.
      break;
    }
    if (!waiting_.empty()) {
      std::function<void()> work = std::move(waiting_.front());
      waiting_.pop_front();
      lock.unlock();
      give_way.on_new_work();
      std::exchange(work, nullptr)();
      lock.lock();
      continue;
    }
    hand.is_idle = true;
    idle_.push_back(&hand);
    const auto is_needed = [&] { return !hand.is_idle || joining_; };
    if (!idle_limit_) {
      hand.wake.wait(lock, is_needed);
    } else if (!hand.wake.wait_for(lock, *idle_limit_, is_needed)) {
      std::erase(idle_, &hand);
      break;
    }
  }
  hand.has_ended = true;
}

void OffloadPool::abandon() {
  const std::lock_guard lock(mutex_);
  joining_ = true;
  for (Hand& hand : hands_) hand.thread.detach();
}

void OffloadPool::join() {
  std::unique_lock lock(mutex_);
  joining_ = true;
  for (Hand& hand : hands_) hand.wake.notify_one();
  lock.unlock();
  for (Hand& hand : hands_) hand.thread.join();
  hands_.clear();
  waiting_.clear();
}

}  // namespace patchcensus
