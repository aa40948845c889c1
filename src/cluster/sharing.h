// How a worker shares its cores between users (journal/sharing-workers.md).
//
// A user's leaf could wait for another's in four places, and each has a rule:
//
//     With its lead       Each user may have an equal part of a worker's credits (dispatcher.h).
//     In a worker's line  Once a job's leaf starts, its user's others go to the back.
//     For a thread        Other users' leaves start beside those that fill the cores.
//     For the processor   A user who has lately computed much runs at a low priority
//                         (net/time_account.h).
//
// A leaf whose order gives way starts only on a core that no other wants. It runs at a low
// priority, and the others start as if it were not there.
#pragma once

#include <list>

#include "exec/order.h"

namespace patchcensus {

// Of all users together. Each running leaf takes a thread, and may take much memory.
inline constexpr uint32_t most_leaves_per_core = 4;

// A worker's load is counted apart for each of these.
enum class Priority : uint8_t { urgent, ordinary, gives_way };

[[nodiscard]] inline Priority priority_of(const Order& order) {
  if (order.gives_way) return Priority::gives_way;
  return order.urgent ? Priority::urgent : Priority::ordinary;
}

// Whether a leaf of this order may start beside those that run.
[[nodiscard]] bool has_turn(const Order& order, const std::list<Order>& running, uint32_t cores);

}  // namespace patchcensus
