#include "net/time_account.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <algorithm>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <map>
#include <mutex>
#include <thread>

#include "base/memory_ceiling.h"
#include "base/pulse.h"
#include "base/resting_place.h"
#include "net/crowded_cores.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// The costliest leaves of ordinary questions take about 3 s.
constexpr Duration most_saved = 5s;
constexpr int clock_time_per_processor_time = 4;

// Time on cores that were idle hurt nobody, so an account is back in credit soon after its work
// ends.
constexpr Duration longest_debt = 2s;

constexpr Duration sample_every = 20ms;

constexpr Duration others_count_for = 3s;
constexpr Duration longest_rest = 1s;
constexpr Duration nap = 25ms;

std::atomic<int> shared_cores = 1;

// Of the users who are not busy. A race only mixes up who of two came last.
std::atomic<size_t> latest_user = 0;
std::atomic<Instant> latest_work{Instant::min()};
std::atomic<Instant> latest_work_of_another{Instant::min()};

constinit thread_local std::atomic<TimeAccount*> payer = nullptr;
constinit thread_local std::atomic<bool> is_low = false;

// By a system call, since a library that replaces the clock may take a lock.
Instant now_in_any_context() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

// On Linux, each thread has a niceness of its own.
void lower_priority_if_overdrawn(const TimeAccount& account) {
  if (is_low || !account.is_overdrawn()) return;
  is_low = true;
  [[maybe_unused]] const int ignored = nice(low_niceness);
}

// A wait that looks again every few milliseconds also uses some processor time. One sample of that
// in 15 s passed for life, so its read never counted as hung (journal/hung-reads.md). A thread that
// computes on a crowded core may be as slow, but does not keep going to sleep.
bool has_only_polled(Instant now) {
  constexpr long many_sleeps = 100;
  constexpr Duration slow_sample = 2s;
  constinit thread_local long sleeps_before = 0;
  constinit thread_local Instant last_sample;
  rusage usage{};
  syscall(SYS_getrusage, RUSAGE_THREAD, &usage);
  const long sleeps = usage.ru_nvcsw - std::exchange(sleeps_before, usage.ru_nvcsw);
  return now - std::exchange(last_sample, now) > slow_sample && sleeps > many_sleeps;
}

void rest_for_payer() {
  if (TimeAccount* const account = payer) account->rest();
}

void take_sample(int /*signal*/) {
  TimeAccount* const account = payer;
  if (account == nullptr) return;
  const int error = errno;
  const Instant now = now_in_any_context();
  Pulse* const pulse = Pulse::of_this_thread();
  if (!has_only_polled(now) && pulse != nullptr) pulse->on_processor_time(sample_every);
  account->charge(sample_every, now);
  lower_priority_if_overdrawn(*account);
  due_rest = rest_for_payer;
  errno = error;
}

// It counts this thread's processor time, so it is silent while the thread sleeps.
std::optional<timer_t> start_timer() {
  struct sigaction action{};
  action.sa_handler = take_sample;
  action.sa_flags = SA_RESTART;
  sigaction(SIGVTALRM, &action, nullptr);
  sigevent event{.sigev_signo = SIGVTALRM, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) != 0) return std::nullopt;
  const timespec period{.tv_nsec = sample_every / 1ns};
  const itimerspec again_and_again{.it_interval = period, .it_value = period};
  timer_settime(timer, 0, &again_and_again, nullptr);
  return timer;
}

}  // namespace

TimeAccount& TimeAccount::of(const std::string& user) {
  static std::mutex mutex;
  static auto* const accounts =
      new std::map<std::string, TimeAccount>;  // Threads may outlive main.
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = accounts->try_emplace(user);
  if (is_new) entry->second.user_hash_ = std::hash<std::string>()(user.substr(0, user.find('\n')));
  return entry->second;
}

void TimeAccount::size_for_cores(int cores) {
  shared_cores = cores;
}

void TimeAccount::charge(Duration processor_time, Instant now) {
  const int cores = shared_cores;
  const int crowding = std::max(1, threads_ / cores);
  const Duration time_to_earn = processor_time * clock_time_per_processor_time * crowding / cores;
  const auto later_than = [&](Instant paid_at) {
    const Instant full_at = now - most_saved * clock_time_per_processor_time;
    return std::min(std::max(paid_at, full_at) + time_to_earn, now + longest_debt);
  };
  Instant paid_at = paid_at_;
  while (!paid_at_.compare_exchange_weak(paid_at, later_than(paid_at))) {
  }
  resting_.charge(processor_time / cores, now);
}

bool TimeAccount::is_busy(Instant now) {
  return resting_.is_busy(static_cast<double>(threads_) / shared_cores, now) || is_overdrawn(now);
}

void TimeAccount::count_threads(int change) {
  const Instant now = now_in_any_context();
  if (!is_busy(now) && change > 0) {
    if (latest_user.exchange(user_hash_) != user_hash_) latest_work_of_another = latest_work.load();
    latest_work = now;
  }
  threads_ += change;
}

void TimeAccount::count_as_busy() {
  resting_.count_as_busy(now_in_any_context());
}

// While tasks wait for memory, a rest would keep it from them for longer.
bool TimeAccount::must_rest() {
  const Instant now = now_in_any_context();
  const Instant others = latest_user == user_hash_ ? latest_work_of_another : latest_work;
  return others > now - others_count_for && resting_.has_had_its_least(now) && is_busy(now) &&
         !is_sparing_a_task() && are_cores_crowded();
}

void TimeAccount::rest() {
  const Instant end = now_in_any_context() + longest_rest;
  while (must_rest() && !is_called_off() && now_in_any_context() < end) {
    std::this_thread::sleep_for(nap);
    if (Pulse* const pulse = Pulse::of_this_thread()) pulse->on_processor_time({});  // No hang.
  }
}

bool TimeAccount::is_overdrawn() const {
  return is_overdrawn(now_in_any_context());
}

TimeSampler::~TimeSampler() {
  if (timer_) timer_delete(*timer_);
}

void TimeSampler::charge_to(TimeAccount* account) {
  if (TimeAccount* const former = payer.exchange(account)) former->count_threads(-1);
  if (account == nullptr) return;
  account->count_threads(1);
  account->rest();
  if (!timer_) timer_ = start_timer();
  lower_priority_if_overdrawn(*account);
}

TimeAccount* account_of_this_thread() {
  return payer;
}

bool has_low_priority() {
  return is_low;
}

}  // namespace patchcensus
