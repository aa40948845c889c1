#include "net/user_pool.h"

#include <sys/resource.h>
#include <unistd.h>
#include <utility>

#include "base/hang_watch.h"
#include "net/time_account.h"

namespace patchcensus {
namespace {

std::atomic<int> lost_in_store_calls = 0;

}  // namespace

UserPool::UserPool(const Settings& settings)
    : settings_(settings), threads_(settings.threads, settings.idle_limit) {}

void UserPool::post(const std::string& user, std::function<void()> work) {
  if (user.empty()) return threads_.post(std::move(work));
  const std::lock_guard lock(mutex_);
  User& own = users_[user];
  if (own.account == nullptr) own.account = &TimeAccount::of(user);
  for (Errand& errand : watched_) set_lost(errand, errand.calls.silence() > hang_limit);
  own.waiting.push_back(std::move(work));
  start_next(own);
}

void UserPool::count_lost_thread(const std::string& user, int change) {
  threads_.change_most_threads(change);
  if (user.empty()) return;
  const std::lock_guard lock(mutex_);
  User& own = users_.at(user);
  own.lost += change;
  own.account->count_threads(-change);
  start_next(own);
}

int UserPool::threads_lost_in_store_calls() {
  return lost_in_store_calls;
}

void UserPool::run_watched(User& user, const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  const auto errand = watched_.emplace(watched_.end());
  errand->user = &user;
  lock.unlock();
  {
    const StoreCalls::Scope scope(errand->calls);
    work();
  }
  lock.lock();
  set_lost(*errand, false);
  watched_.erase(errand);
}

// This and the next require that the mutex is held.
void UserPool::set_lost(Errand& errand, bool is_lost) {
  if (std::exchange(errand.is_lost, is_lost) == is_lost) return;
  const int change = is_lost ? 1 : -1;
  lost_in_store_calls += change;
  threads_.change_most_threads(change);
  errand.user->lost += change;
  errand.user->account->count_threads(-change);
  start_next(*errand.user);
}

void UserPool::start_next(User& user) {
  if (user.waiting.empty() || user.running >= settings_.threads_per_user + user.lost) return;
  ++user.running;
  auto run = [this, &user, work = std::move(user.waiting.front())]() mutable {
    if (settings_.niceness > 0 && !has_low_priority())
      setpriority(PRIO_PROCESS, gettid(), settings_.niceness);
    settings_.replaces_hung_threads ? run_watched(user, work) : work();
    work = nullptr;
    const std::lock_guard lock(mutex_);
    --user.running;
    start_next(user);
  };
  user.waiting.pop_front();
  threads_.post(std::move(run), user.account);
}

}  // namespace patchcensus
