#include "sandbox/memory_turn.h"

#include <list>
#include <mutex>
#include <thread>

#include "base/pulse.h"

namespace patchcensus {
namespace {

struct Askers {
  std::mutex mutex;
  std::list<const MemoryTurn*> queue;
};

Askers& askers() {
  static auto* const all = new Askers;  // Threads may outlive main.
  return *all;
}

}  // namespace

void MemoryTurn::give_up() {
  if (!std::exchange(has_asked_, false)) return;
  const std::lock_guard lock(askers().mutex);
  askers().queue.remove(this);
}

bool MemoryTurn::ask() {
  const std::lock_guard lock(askers().mutex);
  if (!has_asked_) askers().queue.push_back(this);
  has_asked_ = true;
  return askers().queue.front() == this;
}

bool MemoryTurn::await(Duration longest, const std::function<bool()>& has_room) {
  constexpr Duration look_every = std::chrono::milliseconds(10);
  for (Duration waited{}; !ask() || !has_room(); waited += look_every) {
    if (waited >= longest || is_called_off()) return false;
    show_life();
    std::this_thread::sleep_for(look_every);
  }
  return true;
}

}  // namespace patchcensus
