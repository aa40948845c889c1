// The chips of one pack, for the regions that reach into a rectangle of it. They are read once, and
// only if a region asks: one that covers the whole pack has its graph.
#pragma once

#include "census/job.h"
#include "packed/packed_map.h"
#include "regions/region_set.h"

namespace patchcensus {

// A thread uses one at a time.
class ChipReader {
 public:
  // Nothing if this job, or this part of the map, must do with cells.
  // Requires: `rect` lies within one pack, if the map has packs.
  [[nodiscard]] static std::optional<ChipReader> open(const CellSource& source, const Job& job,
                                                      const Rect& rect,
                                                      std::span<const Parcel> parcels);

  [[nodiscard]] Result<const PackChips*> read();

 private:
  ChipReader(const PackedMap& map, size_t pack, Strips strips)
      : map_(&map), pack_(pack), strips_(strips) {}

  const PackedMap* map_;
  size_t pack_;
  Strips strips_;
  bool is_read_ = false;
};

}  // namespace patchcensus
