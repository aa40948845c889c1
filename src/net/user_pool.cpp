#include "net/user_pool.h"

#include <sys/resource.h>
#include <unistd.h>
#include <utility>

#include "net/time_account.h"

namespace patchcensus {

UserPool::UserPool(const Settings& settings)
    : settings_(settings), threads_(settings.threads, settings.idle_limit) {}

void UserPool::post(const std::string& user, std::function<void()> work) {
  if (user.empty()) return threads_.post(std::move(work));
  const std::lock_guard lock(mutex_);
  User& own = users_[user];
  if (own.account == nullptr) own.account = &TimeAccount::of(user);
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

// Requires: the mutex is held.
void UserPool::start_next(User& user) {
  if (user.waiting.empty() || user.running >= settings_.threads_per_user + user.lost) return;
  ++user.running;
  auto run = [this, &user, work = std::move(user.waiting.front())]() mutable {
    if (settings_.niceness > 0 && !has_low_priority())
      setpriority(PRIO_PROCESS, gettid(), settings_.niceness);
    work();
    work = nullptr;
    const std::lock_guard lock(mutex_);
    --user.running;
    start_next(user);
  };
  user.waiting.pop_front();
  threads_.post(std::move(run), user.account);
}

}  // namespace patchcensus
