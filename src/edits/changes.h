// All that a job changes in a map's cells before its census, as that lies on one grid.
#pragma once

#include <set>

#include "edits/sampling.h"
#include "edits/shape_index.h"

namespace patchcensus {

// As the analyst gave them.
struct GivenChanges {
  Shapes edits;
  Shapes barriers;
  Shapes at;
  double barrier_width_m = 0;
  std::vector<MapInfo> overlays;

  [[nodiscard]] uint64_t memory_bytes() const {
    return edits.memory_bytes() + barriers.memory_bytes() + at.memory_bytes();
  }
  [[nodiscard]] Shapes& of(ShapeUse use) {
    return use == ShapeUse::edits ? edits : use == ShapeUse::at ? at : barriers;
  }
};

// Polygons are now in the map's own coordinates, and lines in those of its cells. The rings of a
// barrier's polygons are among the lines too. From here on nothing needs GDAL.
struct PlacedChanges {
  Shapes edits;
  Shapes barriers;
  Shapes at;  // Each point is a column and a row, which may be off the map.
  std::vector<Sampling> overlays;
};

[[nodiscard]] std::string encode(const PlacedChanges& changes);
[[nodiscard]] Result<PlacedChanges> decode_changes(std::string_view bytes);

// Ready to be drawn.
struct IndexedChanges {
  ShapeIndex edits;
  ShapeIndex barriers;
  std::vector<Sampling> overlays;
  Shapes at;
  std::set<Code> classes;     // Of the edits.
  uint64_t memory_bytes = 0;  // If a node has measured it.
};

[[nodiscard]] Result<IndexedChanges> indexed(PlacedChanges changes, const MapInfo& map);

}  // namespace patchcensus
