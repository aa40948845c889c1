// What an analysis of a map works on, and where its bulky results go. Only this differs between
// `run` and the cluster.
#pragma once

#include "census/region_summarizer.h"
#include "exec/workload.h"
#include "grid/patch_at.h"
#include "outputs/outputs.h"

namespace patchcensus {

class ChosenRows;
struct FurtherEdit;
struct Shapes;

// Results that the caller takes as they come, from many threads at once, in place of the store.
struct Sinks {
  decltype(RegionHooks::patches) patches;
  decltype(RegionHooks::batches) batches;
  EntrySink entries;
  std::function<void(std::string)> numbers;  // Of a ReportInHalves. The document then has the rest.
};

inline constexpr const char* patches_output = "patches";
inline constexpr const char* polygons_output = "polygons";
inline constexpr const char* links_output = "links";
inline constexpr const char* labels_output = "labels";

struct Inputs {
  Job job;                                   // fit_job has passed.
  std::shared_ptr<const CellSource> map;     // On a cluster, it is or wraps an imported map.
  std::shared_ptr<const RegionSet> regions;  // Null unless the job has some.

  // What absent_from_map() gives for all the maps together. It is asked once they have been read.
  std::function<Result<std::set<Code>>()> absent_classes;

  // Of an analysis that reads several maps, those after the first. All lie on the same grid.
  std::vector<std::shared_ptr<const CellSource>> further_maps;

  std::vector<Region> polygons;  // For `verify` alone: the regions, in the map's coordinates.

  // For `rank`: the map with one more edit.
  std::function<Result<std::shared_ptr<const CellSource>>(const FurtherEdit&)> edited_further;

  // The points of `at`. Earlier passes find the other two (whole/whole_patches.h).
  std::shared_ptr<const Shapes> points;
  std::vector<Place> patch_of_point;
  WithPatches with_whole_patches;

  std::shared_ptr<Store> store;
  std::string folder;   // In the store.
  std::string scratch;  // Begins the keys of what one pass leaves to another. It lies in `folder`.
  std::string regions_key;  // As in Order.
  Destinations outputs;     // Of those that the job wants.
  Sinks sinks;
  uint32_t grain_side = 0;          // As in PlanSettings.
  bool is_local = false;            // If so, answers are never sent anywhere.
  bool is_root = false;             // If so, it is opened for the whole job, and concludes it.
  bool is_query = false;            // If so, there is no store, and all travels with the tasks.
  bool has_listed_patches = false;  // In an earlier pass, so this one does not.
  std::string landmarks;            // Of a whole query (census/landmarks.h), if it has any.

  // The first map's indexes, and the store that holds them, which a query has too.
  std::vector<Derived> derived;
  std::shared_ptr<Store> store_of_derived;

  [[nodiscard]] Frame frame() const { return job.frame(map->info()); }
  // The part of the map that its passes cover.
  [[nodiscard]] Rect bounds() const {
    return regions && (is_query || !job.crosses_borders()) ? regions->bounds() : frame().bounds;
  }
  [[nodiscard]] MeasureSet measure_set() const { return job.measure_set(map->info()); }

  [[nodiscard]] EntryWriter entry_writer() const {
    return is_query ? EntryWriter() : EntryWriter(*store, folder);
  }

  // A shape that holds a chunk of each map. Beside a map in tiles, one in strips would otherwise be
  // decoded again for each tile along a strip.
  [[nodiscard]] Shape chunk_shape() const;

  // Of a raster's blocks. Only a cluster that is set to cut small maps finely has small ones.
  [[nodiscard]] int64_t block_side() const;
  [[nodiscard]] RasterLayout raster_layout(ValueType type, double no_value) const {
    return {frame().bounds, block_side(), type, no_value};
  }

  // Adds that output and its style to the outcome, if it goes to the store. `parts` are those of
  // the whole job.
  [[nodiscard]] Result<> complete_output(const std::string& name, OutputParts& parts,
                                         Outcome& outcome) const;

  // The same for the tables of a census, if this pass writes them.
  [[nodiscard]] Result<> complete_tables(OutputParts& parts, Outcome& outcome) const;
};

// Where one reducer of a census reports its progress and puts its tables.
class TaskOutput {
 public:
  // Requires: both outlive it.
  TaskOutput(const Inputs& inputs, LeafWatch& watch);
  TaskOutput(const TaskOutput&) = delete;
  TaskOutput& operator=(const TaskOutput&) = delete;
  ~TaskOutput();

  [[nodiscard]] const RegionHooks& hooks() const { return hooks_; }

  // Says which patches of a region this task leaves for another to close.
  void note_open(std::span<const Patch> patches);

  // As in Outputs.
  void add(OutputParts parts);
  [[nodiscard]] Result<OutputParts> finish();

 private:
  Outputs outputs_;
  std::optional<PatchRows> rows_;
  std::optional<PatchRows> polygons_;
  std::optional<LinkRows> links_;
  std::vector<std::unique_ptr<ChosenRows>> chosen_;
  Result<> taken_over_;  // The first failure of add().
  RegionHooks hooks_;
};

}  // namespace patchcensus
