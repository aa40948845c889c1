// When a node is short of memory, its large sandboxes take turns, one call at a time and in the
// order of asking. So each job gets on, however long another lasts.
#pragma once

#include "base/loop.h"

namespace patchcensus {

// Of one call. It is given up when this ends.
class MemoryTurn {
 public:
  MemoryTurn() = default;
  MemoryTurn(const MemoryTurn&) = delete;
  MemoryTurn& operator=(const MemoryTurn&) = delete;
  ~MemoryTurn();

  // Joins the queue, unless it has. Returns whether it is the first there.
  [[nodiscard]] bool ask();

  // False if the time has passed first, or this thread's work is called off.
  [[nodiscard]] bool await(Duration longest);

 private:
  bool has_asked_ = false;
};

}  // namespace patchcensus
