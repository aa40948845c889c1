#include "api/throttle.h"

#include <ctime>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// A token bucket: each unit of the loop's time costs five of the clock's, and a user can save up
// for `most_saved`. That pays for a script that sends some hundreds of jobs at once.
constexpr int clock_time_per_loop_time = 5;
constexpr Duration most_saved = 2s;

// On busy cores, work holds the loop for several times its processor time. Anything beyond this
// was a pause of the whole process, which is not the user's doing.
constexpr int most_loop_time_per_processor_time = 8;

Duration processor_time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace

Throttle::Throttle(Loop& loop, int max_turns)
    : loop_(loop),
      max_turns_(max_turns),
      mailbox_(std::make_shared<Mailbox>(
          [&loop](std::function<void()> call) { loop.after({}, std::move(call)); })) {}

void Throttle::post(const std::string& user, std::function<void(Turn)> work) {
  const std::lock_guard lock(mutex_);
  users_[user].waiting.push_back(std::move(work));
  schedule(user);
}

void Throttle::charge(const std::string& user, const std::function<void()>& work) {
  thread_local bool is_measuring = false;
  if (std::exchange(is_measuring, true)) return work();  // The outer call pays for this one.
  const Instant began = loop_.now();
  const Duration before = processor_time_of_this_thread();
  work();
  is_measuring = false;
  const Duration computed = processor_time_of_this_thread() - before;
  charge(user, std::min(loop_.now() - began, most_loop_time_per_processor_time * computed));
}

void Throttle::charge(const std::string& user, Duration estimate) {
  const std::lock_guard lock(mutex_);
  Instant& resume_at = users_[user].resume_at;
  resume_at = std::max(resume_at, loop_.now() - estimate - most_saved) +
              clock_time_per_loop_time * estimate;
}

// Requires: the mutex is held.
void Throttle::schedule(const std::string& name) {
  User& user = users_[name];
  if (user.is_starting || user.waiting.empty() || user.turns == max_turns_) return;
  user.is_starting = true;
  loop_.after(user.resume_at - loop_.now(), [this, name] { start_next(name); });
}

void Throttle::start_next(const std::string& name) {
  std::unique_lock lock(mutex_);
  User& user = users_[name];
  const auto work = std::move(user.waiting.front());
  user.waiting.pop_front();
  ++user.turns;
  lock.unlock();
  const auto on_drop = [this, name, mailbox = mailbox_](void* /*user*/) {
    mailbox->post([this, name] { end_turn(name); });
  };
  charge(name, [&] { work(Turn(&user, on_drop)); });
  lock.lock();
  user.is_starting = false;
  schedule(name);
}

void Throttle::end_turn(const std::string& name) {
  const std::lock_guard lock(mutex_);
  --users_[name].turns;
  schedule(name);
}

}  // namespace patchcensus
