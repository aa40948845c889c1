// Tells whoever runs a task when it waits for a distant store, and so needs no core.
#pragma once

#include <functional>
#include <utility>

namespace patchcensus {

// Held while this thread waits. One within another counts for nothing.
class StoreWait {
 public:
  using Listener = std::function<void(bool is_waiting)>;

  // While this lives, the listener hears of this thread's waits. It may be null.
  class Listening {
   public:
    explicit Listening(const Listener* listener) { current() = listener; }
    Listening(const Listening&) = delete;
    Listening& operator=(const Listening&) = delete;
    ~Listening() { current() = nullptr; }
  };

  StoreWait() : listener_(std::exchange(current(), nullptr)) {
    if (listener_ != nullptr) (*listener_)(true);
  }
  StoreWait(const StoreWait&) = delete;
  StoreWait& operator=(const StoreWait&) = delete;
  ~StoreWait() {
    if (listener_ != nullptr) (*listener_)(false);
    current() = listener_;
  }

 private:
  static const Listener*& current() {
    thread_local const Listener* listener = nullptr;
    return listener;
  }

  const Listener* listener_;
};

}  // namespace patchcensus
