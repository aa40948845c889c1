// Moves a job's edits, barriers and mask onto a map.
#pragma once

#include "base/reserve.h"
#include "edits/changes.h"

namespace patchcensus {

// In a node, a sandbox does the work (raster/sandboxed/operations.h). `reserve_extra` is asked for
// the memory by which the shapes grow.
[[nodiscard]] Result<PlacedChanges> place_changes(GivenChanges given, const MapInfo& map,
                                                  const Reserve& reserve_extra = reserve_nothing);

// Refuses placed edits or barriers that all miss the map. Its error is for about_shapes.
[[nodiscard]] Result<> check_any_on_the_map(const Shapes& placed, const MapInfo& map);

// The way from one CRS to another. It has no transforms if they are the same, or either is empty.
// Not for a node's own process.
[[nodiscard]] Result<CrsPair> way_between(const std::string& from, const std::string& to);

}  // namespace patchcensus
