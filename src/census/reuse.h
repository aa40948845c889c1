// Whether a job may use what was remembered of earlier work, and how much of that it has used.
// A result shows the count as `run.reused_cells`.
#pragma once

#include <atomic>
#include <functional>

#include "census/job.h"

namespace patchcensus {

// If not, the job neither reads remembered summaries and answers nor adds to them.
[[nodiscard]] inline bool may_reuse(const Job& job) {
  return !job.request.contains("no_reuse");
}

// If set and false, the task got this far only on buffers that earlier tasks left. It then keeps
// no summary, or its next try would pass on that (exec/within_memory.h).
inline thread_local const std::function<bool()>* is_task_within_limit = nullptr;

// An index or a remembered summary can take more memory than the cells that it stands for. So a
// task that has used any, and then passes its limit, runs once more without them.
inline thread_local bool has_task_used_caches = false;
inline thread_local bool must_task_label_cells = false;

inline thread_local uint64_t cells_reused_by_thread = 0;
inline std::atomic<uint64_t> cells_reused_by_process = 0;

// A remembered summary has stood in for this many cells. Call it on the thread that runs the task.
inline void count_reused_cells(uint64_t cells) {
  cells_reused_by_thread += cells;
  cells_reused_by_process.fetch_add(cells, std::memory_order_relaxed);
}

}  // namespace patchcensus
