// What a job's measures know of a rectangle's unfinished patches. It travels with the rectangle's
// summary, and like that it follows the rim and not the area. Only outlines reach further in, as
// far as the open patches do.
#pragma once

#include <optional>

#include "grid/summary.h"
#include "measuring/groups.h"
#include "measuring/halo.h"
#include "measuring/held_corners.h"
#include "measuring/measure_set.h"

namespace patchcensus {

struct MeasuredPart {
  struct Entry {
    PatchFacts facts;             // In a first pass, of as much of it as the rectangle holds.
    std::optional<Patch> closed;  // Its sums, once those are final.
  };

  std::vector<Entry> entries;        // By ascending first cell.
  StateColumns states;               // Each has a state for each entry.
  std::vector<Nearest> nearest;      // The best so far for each entry, if a measure needs that.
  std::vector<HeldCorners> corners;  // For each entry, if the job wants outlines.
  Halo halo;
  OpenGroups groups;

  // The number of the entry with this first cell, or no_patch.
  [[nodiscard]] uint32_t find(Place first) const {
    const auto at = std::ranges::lower_bound(entries, first, {},
                                             [](const Entry& entry) { return entry.facts.first; });
    return at != entries.end() && at->facts.first == first ? at - entries.begin() : no_patch;
  }
};

// A summary with its measured part, if the measures read cells. docs/internals/formats.md gives the
// layout.
void write(Writer& out, const Summary& summary, const MeasureSet& measures);
[[nodiscard]] Summary read_summary(Reader& in, const Frame& frame, const MeasureSet& measures);

}  // namespace patchcensus
