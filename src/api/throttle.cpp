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

constexpr Duration overload_outlasts_refusal = 2s;

Duration processor_time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace

Throttle::Throttle(Loop& loop, int max_turns, Limits limits)
    : loop_(loop),
      max_turns_(max_turns),
      limits_(limits),
      mailbox_(std::make_shared<Mailbox>(
          [&loop](std::function<void()> call) { loop.after({}, std::move(call)); })) {}

void Throttle::post(const std::string& user, Request request) {
  const std::lock_guard lock(mutex_);
  users_[user].waiting.push_back({std::move(request), loop_.now()});
  schedule(user);
  sweep_later(user);
}

bool Throttle::is_overloaded(const std::string& user) {
  const std::lock_guard lock(mutex_);
  return loop_.now() < users_[user].overloaded_until;
}

// At half of the limit, so that most refusals come at once and cost no wait.
bool Throttle::has_no_room_for(const std::string& user) {
  const std::lock_guard lock(mutex_);
  User& own = users_[user];
  const Instant now = loop_.now();
  if (now >= own.overloaded_until || own.waiting.empty()) return false;
  if (now - own.waiting.front().since < limits_.when_overloaded / 2) return false;
  own.overloaded_until = now + overload_outlasts_refusal;
  return true;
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
  if (user.waiting.empty()) {  // A sweep has emptied it.
    user.is_starting = false;
    return;
  }
  const Request request = std::move(user.waiting.front().request);
  user.waiting.pop_front();
  ++user.turns;
  lock.unlock();
  const auto on_drop = [this, name, mailbox = mailbox_](void* /*user*/) {
    mailbox->post([this, name] { end_turn(name); });
  };
  charge(name, [&] {
    const Turn turn(&user, on_drop);
    if (!request.is_gone()) request.work(turn);
  });
  lock.lock();
  user.is_starting = false;
  schedule(name);
}

// Requires: the mutex is held.
void Throttle::sweep_later(const std::string& name) {
  User& user = users_[name];
  if (user.waiting.empty() || std::exchange(user.is_sweep_due, true)) return;
  loop_.after(limits_.when_overloaded / 4, [this, name] { sweep(name); });
}

// It does not wait for a turn to end, since all of them may be held for long.
void Throttle::sweep(const std::string& name) {
  std::list<Waiting> refused;
  std::list<Waiting> gone;  // To be destroyed without the mutex.
  std::unique_lock lock(mutex_);
  User& user = users_[name];
  const Instant now = loop_.now();
  for (auto next = user.waiting.begin(); next != user.waiting.end();) {
    const auto each = next++;
    const Duration waited = now - each->since;
    if (waited < limits_.when_overloaded) break;
    const bool is_late = now < user.overloaded_until || waited >= limits_.in_a_burst;
    const bool is_gone = each->request.is_gone();
    if (!is_gone && !(is_late && each->request.refuse)) continue;
    std::list<Waiting>& removed = is_gone ? gone : refused;
    removed.splice(removed.end(), user.waiting, each);
    user.overloaded_until = now + overload_outlasts_refusal;
  }
  user.is_sweep_due = false;
  sweep_later(name);
  lock.unlock();
  for (const Waiting& each : refused) each.request.refuse();
}

void Throttle::end_turn(const std::string& name) {
  const std::lock_guard lock(mutex_);
  --users_[name].turns;
  schedule(name);
}

}  // namespace patchcensus
