// Labels a part of a window column by column, going west or east from its first column, the pivot.
//
// A patch that does not touch the pivot is counted when it ends. Those that do are kept apart,
// since they may go on in the wing on the pivot's other side.
#pragma once

#include "analyses/focal/focal.h"

namespace patchcensus {

// Some cells that belong together. A window has few enough of them for these types.
struct WindowPiece {
  uint32_t cells = 0;
  uint32_t faces = 0;
  uint64_t size = 0;  // As Patch::size counts it.

  void operator+=(const WindowPiece& other) {
    cells += other.cells;
    faces += other.faces;
    size += other.size;
  }
};

// As much of ClassTotals as the metrics of a window need.
struct PatchSums {
  uint64_t patches = 0;
  WindowPiece all;
  uint64_t least = UINT64_MAX;
  uint64_t most = 0;
  Uint128 squares = 0;
  Uint128 faces_by_root_area = 0;

  void operator+=(const PatchSums& other);
  void put_into(ClassTotals& totals) const;
};

// Adds whole patches to sums. It leaves out the slow terms that the metric does not need.
class PatchCounter {
 public:
  // Requires: `size_metrics` outlives it.
  PatchCounter(const Metric& metric, const SizeMetrics& size_metrics)
      : size_metrics_(size_metrics),
        needs_roots_(metric.name == "cohesion"),
        needs_list_(metric.median_of.has_value()) {}

  void count(const WindowPiece& patch, PatchSums& sums);

  decltype(Subject::patch_values) listed;  // For a median: all since this was last cleared.

 private:
  const SizeMetrics& size_metrics_;
  bool needs_roots_;
  bool needs_list_;
};

// A stretch of one class down a column.
struct UprightRun {
  int32_t row = 0;
  int32_t end_row = 0;
  Rank rank = no_rank;
};

// A tile's surroundings as such runs. Columns and rows count from their corner.
class UprightRuns {
 public:
  // The cells hold ranks. Only those below `labelled_ranks` make patches.
  UprightRuns(const Cells& cells, const MapInfo& map, Rank labelled_ranks);

  // The run that holds this cell. Those below it follow it, and last comes one past the last row.
  [[nodiscard]] const UprightRun* at(int64_t col, int64_t row) const {
    return &runs_[run_of_cell_[row * cols_ + col]];
  }
  [[nodiscard]] bool is_labelled(Rank rank) const { return rank < labelled_ranks_; }

  // Of the cells of one column.
  [[nodiscard]] WindowPiece piece(int32_t row, int32_t end_row) const {
    const auto cells = static_cast<uint32_t>(end_row - row);
    return {cells, 2 * cells + 2, size_above_[end_row] - size_above_[row]};
  }

 private:
  int64_t cols_;
  Rank labelled_ranks_;
  std::vector<UprightRun> runs_;
  std::vector<uint32_t> run_of_cell_;
  std::vector<uint64_t> size_above_;  // For each row, that of a column's cells above it.
};

// All that a wing holds at one moment.
struct WingSummary {
  struct PivotRun {
    uint32_t first = 0;  // The first of the pivot's runs that the wing joins it to.
    WindowPiece patch;   // Empty unless it is that first one.
  };

  std::vector<PivotRun> pivot;
  PatchSums others;
  WindowPiece land;  // All the cells with data.
};

class Wing {
 public:
  // Requires: `runs` and `counter` outlive it.
  Wing(const UprightRuns& runs, Connectivity rule, PatchCounter& counter)
      : runs_(runs), counter_(counter), slack_(rule == Connectivity::eight ? 1 : 0) {}

  // The pivot is in both wings, so only one of them owns its cells.
  void start(int64_t col, int32_t row, int32_t end_row, bool owns_pivot);

  // Requires: the column lies beside the one before.
  void grow(int64_t col, int32_t row, int32_t end_row);

  void summarize(WingSummary& summary);

 private:
  struct Labelled {
    UprightRun run;
    uint32_t label = 0;
  };
  struct Label {
    uint32_t parent = 0;     // A root is its set's lowest label, so the pivot's runs stay roots.
    uint32_t last_step = 0;  // In which the patch still grew.
    WindowPiece piece;
  };

  [[nodiscard]] uint32_t root_of(uint32_t label);
  [[nodiscard]] uint32_t label_of(const UprightRun& run, size_t& first_beside);
  void count_ended_patches();

  const UprightRuns& runs_;
  PatchCounter& counter_;
  int32_t slack_;  // By how many rows two runs may miss each other and still touch.
  uint32_t pivot_runs_ = 0;
  uint32_t step_ = 0;
  std::vector<Label> labels_;
  std::vector<Labelled> last_column_;
  std::vector<Labelled> new_column_;
  std::vector<uint32_t> open_;  // The roots in the last column that are not the pivot's.
  std::vector<uint32_t> open_before_;
  PatchSums ended_;
  WindowPiece land_;
};

}  // namespace patchcensus
