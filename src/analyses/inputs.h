// What an analysis of a map works on, and where its bulky results go. Only this differs between
// `run` and the cluster.
#pragma once

#include "census/region_summarizer.h"
#include "exec/table_writer.h"
#include "exec/workload.h"
#include "paint/fragment.h"

namespace patchcensus {

// Results that the caller takes as they come, from many threads at once. Any other goes to the
// store.
struct Sinks {
  decltype(RegionHooks::patches) patches;
  decltype(RegionHooks::batches) batches;
  EntrySink entries;
  FragmentSink fragments;
};

struct Inputs {
  Job job;                                   // check_job_on has passed.
  std::shared_ptr<const CellSource> map;     // On a cluster, a PackedMap.
  std::shared_ptr<const RegionSet> regions;  // Null unless the job has some.

  // What absent_from_map() gives. It is asked once the map has been read.
  std::function<Result<std::set<Code>>()> absent_classes;

  // Of an analysis that reads several maps, those after the first. All lie on the same grid.
  std::vector<std::shared_ptr<const CellSource>> further_maps;

  std::vector<Region> polygons;  // For `verify` alone: the regions, in the map's coordinates.

  std::shared_ptr<Store> store;
  std::string folder;  // In the store.
  Sinks sinks;
  uint32_t grain_side = 0;          // As in PlanSettings.
  bool is_local = false;            // If so, answers are never sent anywhere.
  bool has_listed_patches = false;  // In an earlier pass, so this one does not.

  [[nodiscard]] Frame frame() const { return job.frame(map->info()); }
  [[nodiscard]] MeasureSet measure_set() const { return job.measure_set(map->info()); }
  [[nodiscard]] bool stores_table() const {
    return job.patches && !sinks.patches && !has_listed_patches;
  }

  // Makes the parts of the whole job one Parquet file, if this pass stores a table.
  [[nodiscard]] Result<> complete_table(std::vector<TablePart>& parts) const;
};

// Where one reducer reports its progress and puts its patches.
class TaskOutput {
 public:
  // Requires: both outlive it.
  TaskOutput(const Inputs& inputs, LeafWatch& watch);
  TaskOutput(const TaskOutput&) = delete;
  TaskOutput& operator=(const TaskOutput&) = delete;

  [[nodiscard]] const RegionHooks& hooks() const { return hooks_; }

  // Takes over parts of the patch table that others have stored.
  void add(const std::vector<TablePart>& parts) {
    parts_.insert(parts_.end(), parts.begin(), parts.end());
  }

  // Stores what is left, and lists all the parts.
  [[nodiscard]] Result<std::vector<TablePart>> finish();

 private:
  std::optional<TableWriter> table_;
  RegionHooks hooks_;
  std::vector<TablePart> parts_;
};

}  // namespace patchcensus
