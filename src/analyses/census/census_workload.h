// The census of one landscape. A task's answer is its region's summary, the totals of the patches
// closed within it, and the names of the parts of the patch table that hold those patches.
#pragma once

#include "analyses/census/median_pass.h"
#include "analyses/inputs.h"
#include "exec/pass.h"
#include "packed/packed_map.h"

namespace patchcensus {

struct CensusAnswer {
  Summary summary;
  Totals totals;
  OutputParts outputs;
};

[[nodiscard]] inline const char* census_activity(const Job& job) {
  return job.measures.needs.whole_patches ? "Measuring" : "Labeling";
}

// How much longer labeling a pack's cells takes than reading its fold.
inline constexpr double cells_over_fold = 20;

// A job by regions labels most packs, since a border cuts them, and it draws their masks too.
inline constexpr double regions_over_fold = 20;
inline constexpr double regions_without_index_over_fold = 24;

// How many times as long cells take if a measure reads them.
inline constexpr double measures_over_cells = 8;

// As in Workload. Nobody knows beforehand whether a pass finds all the medians, but most do.
[[nodiscard]] inline double share_of_a_census(const Job& job, bool has_medians) {
  return job.measures.is_scouting ? 0.1 : has_medians ? 0.75 : 1;
}

class CensusPass : public Pass<CensusAnswer> {
 public:
  CensusPass(Inputs inputs, std::optional<MedianPass> medians);

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override;
  [[nodiscard]] LocalCuts local_cuts(int threads) const override;
  [[nodiscard]] double share_of_the_rest() const override {
    return share_of_a_census(inputs_.job, medians_.has_value());
  }
  [[nodiscard]] const char* activity() const override { return census_activity(inputs_.job); }
  [[nodiscard]] Result<> prepare(const std::vector<Part>& parts) const final;

  // Closes the patches that cross the antimeridian, which are the last to be open.
  [[nodiscard]] Result<CensusAnswer> close_all(CensusAnswer whole) const;

 protected:
  [[nodiscard]] Rect bounds() const final { return frame_.bounds; }
  [[nodiscard]] std::unique_ptr<Reducer<CensusAnswer>> make_reducer(LeafWatch& watch) const final;
  [[nodiscard]] std::string encode(const CensusAnswer& answer) const final;
  [[nodiscard]] Result<CensusAnswer> decode(const Rect& rect, std::string_view bytes) const final;
  [[nodiscard]] Result<Outcome> finish(CensusAnswer whole) const override;
  [[nodiscard]] bool stores_while_merging() const final {
    return inputs_.job.has_tables() || keeps_summaries();
  }
  [[nodiscard]] bool keeps_summaries() const override { return inputs_.job.measures.is_scouting; }
  [[nodiscard]] Result<> keep(const std::vector<Part>& parts,
                              const std::vector<Summary>& summaries) const override;

  // Whether it only looks for medians, after a pass that has done all the rest.
  [[nodiscard]] bool is_repeated() const { return medians_ && !medians_->is_first(); }

  Inputs inputs_;
  Frame frame_;
  std::optional<MedianPass> medians_;
};

// The result of a census without regions, less what goes to `inputs.sinks.numbers`.
[[nodiscard]] Result<Json> document_of_census(const Inputs& inputs, const Job& job,
                                              const Totals& totals);

// Whether `rect` is a whole pack that should have a fold which this job can use.
[[nodiscard]] bool is_folded_pack(const Inputs& inputs, const Rect& rect);

// The costs depend on the map alone, so every job finds the same shards.
// Requires: `map` is a PackedMap.
[[nodiscard]] WorkArea census_work_area(const std::shared_ptr<const CellSource>& map,
                                        const Rect& bounds, const PlanSettings& plan);

// The totals of one pass on this machine, for those who want no result document.
// Requires: the job's measures do not need whole patches.
[[nodiscard]] Result<Totals> run_census(const CellSource& source, const Job& job, int threads,
                                        const CensusHooks& hooks = {});

}  // namespace patchcensus
