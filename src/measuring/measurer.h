// Keeps a job's measures in step with labeling and merging.
//
// Each tile and each merge takes the same three steps. It gathers the pieces of each patch into one
// entry, it turns the entries of closed patches into rows, and it leaves the rest with the summary.
#pragma once

#include "label/scan.h"
#include "measuring/measured_part.h"
#include "merge/merge.h"

namespace patchcensus {

struct LabeledTile {
  const Cells& cells;
  const Scan& scan;
  std::span<const Patch> closed;
};

// For one thread. Both methods set the `measured` of the new summary, and append to `rows`.
class Measurer {
 public:
  // Requires: both outlive it.
  Measurer(const MeasureSet& measures, MeasuredRows& rows) : measures_(measures), rows_(rows) {}

  void measure_tile(const LabeledTile& tile, Summary& summary) const;

  // `halves` are the two summaries that were joined, or at the antimeridian the one. `closed` are
  // the patches that their merge closed.
  void merge(std::span<const Summary* const> halves, std::span<const Patch> closed,
             Joined& joined) const;

 private:
  void settle(MeasuredPart part, Summary& summary) const;

  const MeasureSet& measures_;
  MeasuredRows& rows_;
};

}  // namespace patchcensus
