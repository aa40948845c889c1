#include "sandbox/stand_in.h"

#include <mutex>
#include <set>
#include <thread>

namespace patchcensus {

// Each has a lock of its own, since a look may wait for a sandbox to end.
struct StandIn::Duty {
  std::mutex mutex;
  std::function<void()> look;  // Empty once it is over.
};

struct StandIn::Duties {
  static Duties& all() {
    static auto* const only = new Duties;  // Threads may outlive main.
    return *only;
  }

  void look_until_none_is_left() {
    for (bool is_needed = true; is_needed;) {
      std::this_thread::sleep_for(period);
      std::unique_lock lock(mutex);
      const auto due = open;
      is_needed = has_thread = !due.empty();
      lock.unlock();
      for (const auto& duty : due) {
        const std::lock_guard duty_lock(duty->mutex);
        if (duty->look) duty->look();
      }
    }
  }

  std::mutex mutex;
  std::set<std::shared_ptr<Duty>> open;
  bool has_thread = false;
};

StandIn::StandIn(std::function<void()> look) : duty_(std::make_shared<Duty>()) {
  duty_->look = std::move(look);
  Duties& duties = Duties::all();
  const std::lock_guard lock(duties.mutex);
  if (!duties.has_thread) std::thread(&Duties::look_until_none_is_left, &duties).detach();
  duties.has_thread = true;
  duties.open.insert(duty_);
}

StandIn::~StandIn() {
  const std::lock_guard duty_lock(duty_->mutex);
  duty_->look = nullptr;
  const std::lock_guard lock(Duties::all().mutex);
  Duties::all().open.erase(duty_);
}

}  // namespace patchcensus
