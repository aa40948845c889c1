// The measures of one job, ready for use on one thread.
#pragma once

#include "grid/patch_filter.h"
#include "metrics/measure.h"
#include "table/link_columns.h"

namespace patchcensus {

// Which measures a job has, by their places in all_measures().
struct MeasureChoice {
  struct Item {
    size_t measure = 0;
    bool in_table = false;
    bool summarized = false;
    bool for_median = false;
  };

  std::vector<Item> items;  // Those in the table come first.
  MeasureNeeds needs;
  std::vector<std::string> warnings;  // Of measures that had to be left out.
  std::optional<size_t> centred;      // The measure that needs each patch's centre, if any.
  bool is_scouting = false;           // If so it has no items, and finds only PatchFacts.
  bool compares_only_kept = false;    // Whether patches that fail the filter matter to no other.

  // The item for this measure, which it adds if there is none.
  Item& include(size_t measure, Connectivity rule);
  [[nodiscard]] bool has(size_t measure) const {
    return std::ranges::find(items, measure, &Item::measure) != items.end();
  }
  [[nodiscard]] bool has_two_passes() const { return is_scouting || needs.whole_patches; }
  [[nodiscard]] MeasureChoice for_scouting() const {
    return {.needs = {.cells = true}, .centred = centred, .is_scouting = true};
  }
  [[nodiscard]] std::vector<std::string> table_columns() const;

  // Whether the table tells which patch is the nearest, and not only how far away it is.
  [[nodiscard]] bool names_nearest() const;
};

// One column of states for each of a job's measures.
using StateColumns = std::vector<std::unique_ptr<MeasureStates>>;

// Patches whose values are final.
struct MeasuredRows {
  std::vector<Patch> patches;
  std::vector<double> values;         // For each patch, the columns of each item in turn.
  std::vector<PatchFacts> facts;      // A scout gives only these.
  std::vector<LinkRow> links;         // Between any patches, whether finished or not.
  std::vector<std::string> outlines;  // As WKB, of those of `patches` that pass the job's filter.
  std::vector<PatchGroup> groups;     // Those that are closed.

  void clear() {
    groups.clear();
    patches.clear();
    values.clear();
    facts.clear();
    links.clear();
    outlines.clear();
  }
};

class KnownShapes;

class MeasureSet {
 public:
  // Requires: `choice`, `filter` and what the context refers to outlive it.
  MeasureSet(const MeasureChoice& choice, const PatchFilter& filter, const MeasureContext& context);
  MeasureSet(const MeasureSet&) = delete;
  MeasureSet& operator=(const MeasureSet&) = delete;
  ~MeasureSet();

  [[nodiscard]] bool empty() const { return measures_.empty() && !needs().cells; }
  [[nodiscard]] bool is_scouting() const { return choice_.is_scouting; }
  [[nodiscard]] const MeasureContext& context() const { return context_; }
  [[nodiscard]] const MeasureNeeds& needs() const { return choice_.needs; }
  [[nodiscard]] bool names_nearest() const { return choice_.names_nearest(); }
  [[nodiscard]] bool names_groups() const { return choice_.has(group_measure()); }
  [[nodiscard]] bool reads_runs() const { return !measures_.empty() || needs().outlines; }

  [[nodiscard]] const PatchFilter& filter() const { return filter_; }
  [[nodiscard]] bool keeps(const PatchFacts& patch) const {
    return filter_.keeps_class(patch.code) &&
           filter_.keeps_size(patch.cells, patch.size, context_.map.cell);
  }
  // Whether the search for neighbours has to see it.
  [[nodiscard]] bool compares(const PatchFacts& patch) const {
    return !choice_.compares_only_kept || keeps(patch);
  }

  // Appends the link between two patches within the radius, if the job lists it.
  void list_link(const PatchFacts& from, const PatchFacts& to, double squared, LinkEnds ends,
                 MeasuredRows& rows) const;

  [[nodiscard]] StateColumns blank_states(size_t count) const;

  // Calls visit(measure, its column's number) for each.
  void for_each(auto visit) const {
    for (size_t i = 0; i < measures_.size(); ++i) visit(*measures_[i], i);
  }

  // Appends the row of the patch whose states are at `index`.
  void finish(const StateColumns& states, size_t index, const FinishedPatch& patch,
              MeasuredRows& rows) const;

  // Appends the row of a patch that is one piece. Requires: no measure needs its neighbours.
  void finish_whole(std::span<const CellRun> runs, const Rect& box, const Cells& cells,
                    const Rect& tile, const Patch& sums, Nearest nearest, Place group,
                    MeasuredRows& rows) const;

  // Of a patch that is one piece, or of one that `verify` holds. Zeros if no measure needs it.
  [[nodiscard]] std::array<double, 2> centre_of(const PatchPiece& piece) const;
  [[nodiscard]] std::array<double, 2> centre_of(const PlainPatch& patch) const;

  // Requires: no measure reads cells.
  void finish_from_sums(std::span<const Patch> patches, MeasuredRows& rows) const;

 private:
  // Where a measure that is defined on this map puts its values in a row.
  struct Columns {
    size_t measure = 0;
    size_t first = 0;
    size_t count = 0;
  };

  std::span<double> add_row(const Patch& sums, MeasuredRows& rows) const;
  static std::array<double, 2> centre_from(const Measure& finder, Measure::At state,
                                           const PatchFacts& patch);

  const MeasureChoice& choice_;
  const PatchFilter& filter_;
  MeasureContext context_;
  std::vector<std::unique_ptr<Measure>> measures_;  // A scout has only the centre finder, if that.
  std::unique_ptr<Measure> centre_finder_;          // Unless it is a scout.
  size_t row_width_ = 0;
  std::vector<Columns> columns_;
  size_t shape_measures_ = 0;  // So many of the first columns_ are remembered by shape.
  std::unique_ptr<KnownShapes> known_shapes_;
};

}  // namespace patchcensus
