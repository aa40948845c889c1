// Tells whoever runs a task when it waits for a distant store, and so needs no core.
#pragma once

#include <functional>
#include <utility>

namespace patchcensus {

// Held while this thread waits for the store, or for a thread that may. One within another counts
// for nothing.
class StoreWait {
 public:
  // It returns false if too many tasks wait already. That wait then gets no call at its end.
  using Listener = std::function<bool(bool is_waiting)>;

  // While this lives, the listener hears of this thread's waits. It may be null.
  class Listening {
   public:
    explicit Listening(const Listener* listener) { state().listener = listener; }
    Listening(const Listening&) = delete;
    Listening& operator=(const Listening&) = delete;
    ~Listening() { state() = {}; }
  };

  StoreWait() : listener_(std::exchange(state().listener, nullptr)) {
    if (listener_ != nullptr) state().is_refused = !(*listener_)(true);
  }
  StoreWait(const StoreWait&) = delete;
  StoreWait& operator=(const StoreWait&) = delete;
  ~StoreWait() {
    if (listener_ == nullptr) return;
    if (!std::exchange(state().is_refused, false)) (*listener_)(false);
    state().listener = listener_;
  }

  // Whether this thread has kept its core for the present wait. Its reads then fail at once.
  [[nodiscard]] static bool is_refused() { return state().is_refused; }

 private:
  struct State {
    const Listener* listener = nullptr;
    bool is_refused = false;
  };

  static State& state() {
    thread_local State state;
    return state;
  }

  const Listener* listener_;
};

}  // namespace patchcensus
