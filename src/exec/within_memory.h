// Runs a task under a limit on its memory, with a verdict that does not depend on earlier tasks.
//
// A thread keeps its buffers from task to task. A task that finds them grown allocates less, and
// may pass where it would have failed on a new thread. If it passed by less than all that the
// thread keeps, it runs once more on a new thread, where it pays for exactly the buffers that it
// uses.
#pragma once

#include "base/memory_ceiling.h"
#include "exec/workload.h"
#include "net/offload_pool.h"

namespace patchcensus {

// Returns the Result of `work`. If that is refused memory, its thread is not used again.
template <class Work>
[[nodiscard]] auto unless_refused_memory(const Work& work) -> decltype(work()) {
  std::optional<decltype(work())> outcome;
  const Result<> had_room = below_memory_ceiling([&] { outcome.emplace(work()); });
  if (had_room) return std::move(outcome).value();
  retire_this_thread();
  return fail(had_room.error());
}

// `task` must call check_memory_limit between its steps, and may be called three times.
[[nodiscard]] Result<Product> within_memory(uint64_t limit_bytes,
                                            const std::function<Result<Product>()>& task);

}  // namespace patchcensus
