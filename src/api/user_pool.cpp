#include "api/user_pool.h"

#include <sys/resource.h>
#include <unistd.h>
#include <utility>

namespace patchcensus {
namespace {

constexpr int further_niceness = 14;  // A twentieth of a first thread's share.
constexpr auto idle_limit = std::chrono::seconds(60);

}  // namespace

UserPool::UserPool(const Settings& settings)
    : settings_(settings),
      first_threads_(settings.threads, idle_limit),
      further_threads_(settings.threads, idle_limit) {}

void UserPool::post(const std::string& user, std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  users_[user].waiting.push_back(std::move(work));
  start_next(users_[user]);
}

// Requires: the mutex is held.
void UserPool::start_next(User& user) {
  if (user.waiting.empty() || user.running == settings_.threads_per_user) return;
  ++user.running;
  const bool is_first = !std::exchange(user.has_first_thread, true);
  OffloadPool& threads = is_first ? first_threads_ : further_threads_;
  threads.post([this, &user, is_first, work = std::move(user.waiting.front())]() mutable {
    const int niceness = settings_.niceness + (is_first ? 0 : further_niceness);
    if (niceness > 0) setpriority(PRIO_PROCESS, gettid(), niceness);
    std::exchange(work, nullptr)();
    const std::lock_guard lock(mutex_);
    --user.running;
    if (is_first) user.has_first_thread = false;
    start_next(user);
  });
  user.waiting.pop_front();
}

}  // namespace patchcensus
