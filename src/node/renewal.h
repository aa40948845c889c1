// What a node does when it has lost too many threads to calls that never return
// (base/hang_watch.h).
//
// Only the end of their process frees those threads and their memory. But the node must not exit,
// since nothing may be there to start it again. So it executes its own program anew, and keeps its
// process id.
#pragma once

#include <functional>

#include "net/asio_loop.h"

namespace patchcensus {

struct RenewalSettings {
  int most_lost_threads = 0;

  // Lost threads must not go on holding more than this. What healthy work holds is no reason to
  // start anew: that work would begin again, and never end.
  uint64_t most_lost_bytes = 0;

  // The same for the whole process while any thread is lost, since no meter counts a thread's
  // buffers. Healthy work alone stays below it.
  uint64_t most_process_bytes = UINT64_MAX;
};

// Logs each loss. Calls `then` once, on the loop's thread, when the node must be renewed.
void watch_lost_threads(AsioLoop& loop, RenewalSettings settings, std::function<void()> then);

// With the same arguments and environment. It destroys nothing first.
[[noreturn]] void execute_anew();

// The kernel kills the children of a node's earlier life, but leaves it to this one to collect
// them. Gives them a moment to free their ports. Requires: this life has started no child yet.
void collect_earlier_children();

}  // namespace patchcensus
