// The pairs of patches that lie within a radius of each other.
#pragma once

#include "measuring/run_tree.h"
#include "table/link_columns.h"

namespace patchcensus {

struct PatchLink {
  uint32_t low = 0;  // Two entries of a MeasuredPart.
  uint32_t high = 0;
  double squared = 0;  // The least distance between them that has been seen so far.
  LinkEnds ends;

  auto fields() { return std::tie(low, high, squared, ends); }
};

// Keeps the shortest link between each two patches.
class LinkSet {
 public:
  void add(const PatchLink& link);

  // Adds those between these runs that are no longer than the job's radius. It fails if there are
  // too many to hold. Requires: the runs are in row-major order.
  [[nodiscard]] Result<> add_between(const LabelledRuns& runs, const MeasureContext& job);

  // In no particular order.
  [[nodiscard]] std::vector<PatchLink> take();

 private:
  // A new link is infinitely long.
  PatchLink& link_between(uint32_t low, uint32_t high);

  std::vector<PatchLink> slots_;  // A hash table with linear probing. A free slot has no `high`.
  size_t count_ = 0;
};

}  // namespace patchcensus
