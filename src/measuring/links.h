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

  // Of two runs of different patches, unless they are farther apart than the job's radius.
  void add(const LabelledRun& a, const LabelledRun& b, const MeasureContext& job);

  [[nodiscard]] size_t size() const { return count_; }

  // In no particular order. It leaves the set empty.
  [[nodiscard]] std::vector<PatchLink> take_all();

 private:
  struct Slot {
    uint32_t low = 0;
    uint32_t high = 0;  // Zero if the slot is free.
    double squared = std::numeric_limits<double>::infinity();
  };

  // The one that has this link, or else the free one that it would get.
  [[nodiscard]] size_t slot_for(uint32_t low, uint32_t high);
  void shorten(size_t at, const Slot& link, auto ends_of);
  void grow();

  bool keeps_ends_;
  std::vector<Slot> slots_;     // A hash table with linear probing.
  std::vector<LinkEnds> ends_;  // For each slot. They lie apart, as most jobs have no use for them.
  size_t count_ = 0;
};

}  // namespace patchcensus
