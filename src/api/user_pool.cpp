#include "api/user_pool.h"

#include <sys/resource.h>
#include <unistd.h>
#include <utility>

namespace patchcensus {

UserPool::UserPool(const Settings& settings)
    : settings_(settings), threads_(settings.threads, std::chrono::seconds(60)) {}

void UserPool::post(const std::string& user, std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  users_[user].waiting.push_back(std::move(work));
  start_next(users_[user]);
}

// Requires: the mutex is held.
void UserPool::start_next(User& user) {
  if (user.waiting.empty() || user.running == settings_.threads_per_user) return;
  ++user.running;
  threads_.post([this, &user, work = std::move(user.waiting.front())]() mutable {
    if (settings_.niceness > 0) setpriority(PRIO_PROCESS, gettid(), settings_.niceness);
    std::exchange(work, nullptr)();
    const std::lock_guard lock(mutex_);
    --user.running;
    start_next(user);
  });
  user.waiting.pop_front();
}

}  // namespace patchcensus
