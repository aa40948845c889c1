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

  [[nodiscard]] bool is_sound() const { return is_squared_distance(squared); }
  auto fields() { return std::tie(low, high, squared, ends); }
  auto operator<=>(const PatchLink&) const = default;
};

// The shortest link from one patch to each of the others. It serves patch after patch.
class LinksOfPatch {
 public:
  // Requires: `job` outlives it.
  LinksOfPatch(size_t entries, bool keeps_ends, const MeasureContext& job)
      : job_(job), keeps_ends_(keeps_ends), place_of_entry_(entries, no_patch) {}

  // Forgets the links of the patch before.
  void begin(uint32_t entry);

  // Requires: one end is this patch.
  void add(const PatchLink& link);

  // Of some runs of this patch, which lie in `box`, and one of another, unless they are farther
  // apart than the job's radius.
  void add(std::span<const LabelledRun> runs, const Rect& box, const LabelledRun& other);

  [[nodiscard]] std::span<const PatchLink> all() const { return links_; }

 private:
  [[nodiscard]] uint32_t other_end(const PatchLink& link) const {
    return link.low == entry_ ? link.high : link.low;
  }

  const MeasureContext& job_;
  bool keeps_ends_;
  uint32_t entry_ = 0;
  std::vector<PatchLink> links_;
  std::vector<uint32_t> place_of_entry_;  // In `links_`, or no_patch.
};

}  // namespace patchcensus
