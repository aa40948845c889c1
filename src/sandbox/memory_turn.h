// When a node is short of memory, its large sandboxes take turns, one call at a time and in the
// order of asking. So each job gets on, however long another lasts.
#pragma once

#include <functional>

#include "base/loop.h"

namespace patchcensus {

// Of one call. It is given up when this ends.
class MemoryTurn {
 public:
  MemoryTurn() = default;
  MemoryTurn(const MemoryTurn&) = delete;
  MemoryTurn& operator=(const MemoryTurn&) = delete;
  ~MemoryTurn() { give_up(); }

  // Joins the queue, unless it has. Returns whether it is the first there.
  [[nodiscard]] bool ask();

  // Leaves the queue. It may join again, at the end.
  void give_up();

  // Waits until it is the first and there is room. False if the time has passed before that, or
  // this thread's work is called off.
  [[nodiscard]] bool await(Duration longest, const std::function<bool()>& has_room);

 private:
  bool has_asked_ = false;
};

}  // namespace patchcensus
