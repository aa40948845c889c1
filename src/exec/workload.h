// What the tasks of one pass compute, as the cluster sees it. Leads and workers move its answers
// around as bytes, and know nothing else of it. Most workloads are written as a Pass (pass.h).
#pragma once

#include <atomic>
#include <memory>

#include "base/pulse.h"
#include "exec/effort.h"
#include "exec/order.h"
#include "exec/plan.h"
#include "grid/source.h"

namespace patchcensus {

// Shared between a running leaf and the logic that watches over it.
struct LeafWatch {
  std::atomic<bool> abandoned = false;
  std::atomic<uint64_t> cells_done = 0;
  std::atomic<uint64_t> stored_bytes = 0;  // As in Effort.
  ProgressSink on_progress;                // If set.

  // Every long loop asks this, and so shows that it is alive.
  [[nodiscard]] bool should_stop() const {
    show_life();
    return abandoned;
  }

  void add_progress(uint64_t cells) {
    show_life();
    cells_done += cells;
    if (on_progress) on_progress(cells);
  }
};

// What a workload is opened for, unless that is the whole job.
struct TaskScope {
  Rect rect;
  std::string attachment;
};

struct Product {
  std::string bytes;
  Effort effort;
};

// Combines a lead's answers as they arrive, so that little is left to do after the last. It is used
// by one thread at a time, and not again after an error.
class EarlyMerge {
 public:
  virtual ~EarlyMerge() = default;

  [[nodiscard]] virtual Result<> add(size_t part, std::string_view answer) = 0;

  // What Workload::combine would give. Requires: every part has been added once.
  [[nodiscard]] virtual Result<Product> finish() = 0;
};

// All of these may block, and may be called from many threads. They write nothing to the store
// that a second attempt could contradict.
class Workload {
 public:
  virtual ~Workload() = default;

  [[nodiscard]] virtual WorkArea work_area(const PlanSettings& plan) const = 0;

  // A lead's first step, before it publishes these parts.
  [[nodiscard]] virtual Result<> prepare(const std::vector<Part>& /*parts*/) const { return {}; }

  // What each of these parts needs besides the order. Empty if they need nothing.
  [[nodiscard]] virtual Result<std::vector<std::string>> attachments(
      const std::vector<Part>& /*parts*/) const {
    return {};
  }

  // Work that needs no answer, or null. The root does it while the parts run, before it merges.
  [[nodiscard]] virtual std::function<Result<>()> step_beside_the_parts() const { return nullptr; }

  // `rect` lies within the work area's bounds.
  [[nodiscard]] virtual Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const = 0;

  // `answers` has one entry for each part.
  [[nodiscard]] virtual Result<Product> combine(const std::vector<Part>& parts,
                                                const std::vector<std::string>& answers) const = 0;

  // Stands in for `combine`, unless it is null. The workload must outlive it.
  [[nodiscard]] virtual std::unique_ptr<EarlyMerge> merge_early(
      const std::vector<Part>& /*parts*/) const {
    return nullptr;
  }

  // From the answer for the whole of the bounds.
  [[nodiscard]] virtual Result<Outcome> conclude(const std::string& answer) const = 0;

  // About how much this pass does of what the job still has to do, from 0 to 1.
  [[nodiscard]] virtual double share_of_the_rest() const { return 1; }
};

// Runs one step of a workload, and adds the processor time and the reads that it took.
[[nodiscard]] Result<Product> metered(const std::function<Result<Product>()>& step);

}  // namespace patchcensus
