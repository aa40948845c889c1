// The measures of one job, ready for use on one thread.
#pragma once

#include "metrics/measure.h"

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

  // The item for this measure, which it adds if there is none.
  Item& include(size_t measure);
  [[nodiscard]] bool has(size_t measure) const {
    return std::ranges::find(items, measure, &Item::measure) != items.end();
  }
  [[nodiscard]] std::vector<std::string> table_columns() const;
};

// One column of states for each of a job's measures.
using StateColumns = std::vector<std::unique_ptr<MeasureStates>>;

// Patches whose values are final.
struct MeasuredRows {
  std::vector<Patch> patches;
  std::vector<double> values;  // For each patch, the columns of each item in turn.

  void clear() {
    patches.clear();
    values.clear();
  }
};

class MeasureSet {
 public:
  // Requires: `choice`, and what the context refers to, outlive it.
  MeasureSet(const MeasureChoice& choice, const MeasureContext& context);
  MeasureSet(const MeasureSet&) = delete;
  MeasureSet& operator=(const MeasureSet&) = delete;

  [[nodiscard]] bool empty() const { return measures_.empty(); }
  [[nodiscard]] const MeasureContext& context() const { return context_; }
  [[nodiscard]] const MeasureNeeds& needs() const { return choice_.needs; }

  [[nodiscard]] StateColumns blank_states(size_t count) const;

  // Calls visit(measure, its column's number) for each.
  void for_each(auto visit) const {
    for (size_t i = 0; i < measures_.size(); ++i) visit(*measures_[i], i);
  }

  // Appends the row of the patch whose states are at `index`.
  void finish(const StateColumns& states, size_t index, const FinishedPatch& patch,
              MeasuredRows& rows) const;

  // Requires: no measure reads cells.
  void finish_from_sums(std::span<const Patch> patches, MeasuredRows& rows) const;

 private:
  const MeasureChoice& choice_;
  MeasureContext context_;
  std::vector<std::unique_ptr<Measure>> measures_;
};

}  // namespace patchcensus
