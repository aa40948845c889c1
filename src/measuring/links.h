// The pairs of patches that lie within a radius of each other.
#pragma once

#include "measuring/run_tree.h"
#include "table/link_columns.h"

namespace patchcensus {

struct PatchLink {
  uint32_t low = 0;  // Two entries of a MeasuredPart.
  uint32_t high = 0;
  double squared = 0;  // The least distance between them that has been seen so far.
  LinkEnds ends;       // Zeros, unless the job lists its links.

  auto fields() { return std::tie(low, high, squared, ends); }
};

// Keeps the shortest link between each two patches.
class LinkSet {
 public:
  explicit LinkSet(bool keeps_ends) : keeps_ends_(keeps_ends) {}

  void add(const PatchLink& link);

  // Adds those between these runs that are no longer than the job's radius. It fails if there are
  // too many to hold. Requires: the runs are in row-major order.
  [[nodiscard]] Result<> add_between(const LabelledRuns& runs, const MeasureContext& job);

  // The same for those whose way crosses the antimeridian, which add_between may miss.
  // Requires: job.has_short_way_round().
  [[nodiscard]] Result<> add_across_antimeridian(const LabelledRuns& runs, const MeasureContext& job);

  // In no particular order.
  [[nodiscard]] std::vector<PatchLink> links() const;

 private:
  struct Slot {
    uint32_t low = 0;
    uint32_t high = 0;  // Zero if the slot is free.
    double squared = std::numeric_limits<double>::infinity();
  };

  // The one that has this link, or else the free one that it would get.
  [[nodiscard]] size_t slot_for(uint32_t low, uint32_t high);
  void shorten(size_t at, const Slot& link, auto ends_of);
  void add(const LabelledRun& a, const LabelledRun& b, const MeasureContext& job);
  void grow();

  bool keeps_ends_;
  std::vector<Slot> slots_;     // A hash table with linear probing.
  std::vector<LinkEnds> ends_;  // For each slot. They lie apart, as most jobs have no use for them.
  size_t count_ = 0;
};

}  // namespace patchcensus
