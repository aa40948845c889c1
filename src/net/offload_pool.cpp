#include "net/offload_pool.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <future>
#include <utility>

#include "net/quiet_pools.h"
#include "net/signal_stack.h"
#include "net/time_account.h"

namespace patchcensus {
namespace {

constinit thread_local bool is_retired = false;
constinit thread_local bool is_trim_due = false;

using Clock = std::chrono::steady_clock;

// When any pool last ended work for a user.
std::atomic<Clock::time_point> last_work_for_a_user;

// A trim locks each heap in turn. When hundreds of threads ended together, and each trimmed a heap
// of 6 GB, a worker stood still for 30 s. So a thread that finds one under way only asks for
// another to follow it.
void trim_or_have_it_done() {
  static std::atomic<int> wishes = 0;
  if (wishes++ > 0) return;
  for (int served = 1; served > 0; served = wishes -= served) malloc_trim(0);
}

// The first of a thread's own objects, and so the last to go.
class TrimAtThreadEnd {
 public:
  // Where malloc is replaced, as by a sanitizer, the first trim is what sets up glibc's heap, and
  // it crashes if another thread trims meanwhile.
  explicit TrimAtThreadEnd(std::atomic<bool>& has_ended) : has_ended_(has_ended) {
    static std::once_flag first;
    std::call_once(first, malloc_trim, 0);
  }
  ~TrimAtThreadEnd() {
    if (is_needed) trim_or_have_it_done();
    has_ended_ = true;  // Only now, so that nobody who joins the thread has to wait for the trim.
  }

  bool is_needed = true;

 private:
  std::atomic<bool>& has_ended_;
};

std::atomic<bool> has_starter = false;

// A thread inherits the priority of the one that starts it. So a thread whose priority has been
// lowered has this one do that, which works for nobody. The first call must precede any lowering.
OffloadPool& starter() {
  static OffloadPool* const pool = [] {
    auto* const made = new OffloadPool(1, std::nullopt);  // Other threads may outlive main.
    made->post([] {});
    has_starter = true;
    return made;
  }();
  return *pool;
}

std::thread start_thread(const std::function<void()>& body) {
  const bool is_nicer = getpriority(PRIO_PROCESS, gettid()) > getpriority(PRIO_PROCESS, getpid());
  if (!is_nicer || !has_starter) return std::thread(body);
  std::thread started;
  on_lasting_thread([&] { started = std::thread(body); });
  return started;
}

}  // namespace

void on_lasting_thread(const std::function<void()>& work) {
  const auto task = std::make_shared<std::packaged_task<void()>>(work);
  auto done = task->get_future();
  starter().post([task] { (*task)(); });
  done.get();
}

Clock::duration time_without_users() {
  return Clock::now() - last_work_for_a_user.load();
}

void retire_this_thread(bool must_trim) {
  is_trim_due |= must_trim;
  is_retired = true;
}

void OffloadPool::post(std::function<void()> work, TimeAccount* account) {
  if (account != nullptr) starter();
  const std::lock_guard lock(mutex_);
  if (joining_) return;
  waiting_.push_back({std::move(work), account});
  hand_out();
}

void OffloadPool::change_most_threads(int change) {
  const std::lock_guard lock(mutex_);
  most_threads_ += change;
  while (!idle_.empty() && busy_ + idle_.size() > most_threads_) dismiss(*idle_.front());
  hand_out();
}

// This and the next three require that the mutex is held.
void OffloadPool::hand_out() {
  for (; !joining_ && !waiting_.empty() && busy_ < most_threads_; waiting_.pop_front(), ++busy_) {
    Hand& hand = hand_for(waiting_.front());
    std::erase(idle_, &hand);
    hand.next = std::move(waiting_.front());
    hand.wake.notify_one();
  }
}

OffloadPool::Hand& OffloadPool::hand_for(const Errand& errand) {
  const bool may_be_low = errand.account != nullptr && errand.account->is_overdrawn();
  const auto alike = std::ranges::find(idle_.rbegin(), idle_.rend(), may_be_low, &Hand::is_low);
  if (alike != idle_.rend()) return **alike;
  if (may_be_low && !idle_.empty()) return *idle_.back();
  if (busy_ + idle_.size() >= most_threads_) dismiss(*idle_.front());
  return add_hand();
}

OffloadPool::Hand& OffloadPool::add_hand() {
  hands_.remove_if([](Hand& hand) {
    const bool has_ended = hand.has_ended;
    if (has_ended) hand.thread.join();
    return has_ended;
  });
  Hand& hand = hands_.emplace_back();
  hand.thread = start_thread([this, &hand] { serve(hand); });
  return hand;
}

void OffloadPool::dismiss(Hand& hand) {
  std::erase(idle_, &hand);
  hand.is_dismissed = true;
  hand.wake.notify_one();
}

void OffloadPool::serve(Hand& hand) {
  thread_local TrimAtThreadEnd trim(hand.has_ended);
  const SignalStack signal_stack;
  TimeSampler sampler;
  std::unique_lock lock(mutex_);
  const auto is_called = [&] { return hand.next || hand.is_dismissed || joining_; };
  while (true) {
    if (!idle_limit_) {
      hand.wake.wait(lock, is_called);
    } else if (!hand.wake.wait_for(lock, *idle_limit_, is_called)) {
      dismiss(hand);
    }
    if (hand.is_dismissed || joining_) break;
    Errand errand = *std::exchange(hand.next, {});
    lock.unlock();
    sampler.charge_to(errand.account);
    std::exchange(errand.work, nullptr)();
    if (errand.account != nullptr) last_work_for_a_user = Clock::now();
    sampler.charge_to(nullptr);
    lock.lock();
    --busy_;
    hand.is_low = has_low_priority();
    is_retired ? dismiss(hand) : idle_.push_back(&hand);
    hand_out();
  }
  // A trim interrupts all cores hundreds of times, and those at work only fault the same pages in
  // again.
  const bool is_quiet = time_without_users() > std::chrono::seconds(1);
  trim.is_needed = is_trim_due || (busy_ == 0 && (is_quiet || (is_retired && idle_.empty())));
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
  idle_.clear();
  hands_.clear();
  waiting_.clear();
}

}  // namespace patchcensus
