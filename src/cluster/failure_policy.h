// When a job has failed. Slots, leads, drivers and control nodes all decide that by this table.
//
//     What happened                            What follows
//     A step returns an error                  It counts. The third for one step fails the job.
//     A process crashes in the job's own work  It counts, as an error of that step.
//     A process is killed while the job alone  It counts likewise, once the process has started
//       holds more memory than is allowed        again and reported it.
//     A node is silent, hangs, is killed for   It never counts. The work is done again or waited
//       another reason, or is restarted          for, and the job says what it is waiting for.
//     The store or a source is unavailable     The same.
//
// One deadline ends the waiting: a job fails once it has waited for `job_stall_seconds` without
// getting further than it ever was (control/scheduling/setbacks.h). Waiting for its turn, or for
// the cluster to have workers, is not part of that.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace patchcensus {

// An outage says nothing about the job, so it is waited for and never counted.
[[nodiscard]] inline bool is_outage(const Error& error) {
  return error.problem == Problem::unavailable;
}

// Ends the status of a job whose retries are held back for long. If its workers stop dying before
// its deadline, it must still get the retry that it is waiting for.
inline constexpr std::string_view retries_are_held_back = " Its retries are now far apart.";

inline constexpr uint32_t failures_to_give_up = 3;

// One crash may be the machine's fault. A third would leave none of three control nodes untouched.
inline constexpr uint32_t driver_crashes_to_give_up = 2;

// A client asks again by itself, so a query gets fewer chances than a job.
inline constexpr size_t deaths_to_give_up_a_query = 2;

// Counts the errors of one step. If they all come from one worker, it takes twice as many to give
// up, because that worker's own disk or memory may be at fault.
class FailureCount {
 public:
  // Whether there are now enough to give up. `worker` is empty for a step of this process's own.
  [[nodiscard]] bool add(const Error& error, const std::string& worker = "") {
    if (is_outage(error)) return false;
    if (!worker.empty() && workers_.size() < 2) workers_.insert(worker);
    return ++count_ >= failures_to_give_up * (workers_.size() == 1 ? 2 : 1);
  }

 private:
  uint32_t count_ = 0;
  std::set<std::string> workers_;  // Only whether there are several matters.
};

// How much memory a job may use, all of it derived from the setting `task_memory_bytes`.
struct MemoryBudget {
  uint64_t task_bytes = uint64_t{384} << 20;

  // A root merges the longest seams, and has a larger machine than a worker.
  [[nodiscard]] constexpr uint64_t root_bytes() const { return 2 * task_bytes; }

  // Of one control node. One root may hold `root_bytes` of answers, and as much again of merges.
  [[nodiscard]] constexpr uint64_t all_roots_bytes() const { return 2 * root_bytes(); }

  // A process that computes for one job needs no more than this: what the job may hold, and room
  // for the process's own buffers. By default these are 512 MiB a core, and 2 GiB.
  [[nodiscard]] constexpr uint64_t worker_bytes(uint32_t cores) const {
    return cores * (task_bytes + (128 << 20));
  }
  [[nodiscard]] constexpr uint64_t control_bytes() const { return root_bytes() + (1280 << 20); }
};

}  // namespace patchcensus
