// A new map from an old one. Its corrections are a map on the same grid, which is nearly all
// `unchanged_code`. Packs that one code fills take no room, so they are as small as what changed.
#pragma once

#include <set>

#include "grid/source.h"

namespace patchcensus {

inline constexpr Code unchanged_code = min_code;

[[nodiscard]] std::shared_ptr<const CellSource> corrected(
    std::shared_ptr<const CellSource> old_map, std::shared_ptr<const CellSource> corrections);

struct CorrectedTile {
  std::shared_ptr<const CellSource> cells;
  Rect place;                // Within the map.
  std::set<Code> confirmed;  // The classes that the user's rules for this tile make.
};

// Each tile replaces all its cells, with its no-data too. A later one covers an earlier one.
// `classes` are the old map's, if they are known. Reading refuses a tile that may be coded
// otherwise: one with a class that is new to the map, that the map's import has or may have
// replaced, or that has another name in the tile.
[[nodiscard]] std::shared_ptr<const CellSource> corrections_from(MapInfo map,
                                                                 std::set<Code> classes,
                                                                 std::vector<CorrectedTile> tiles);

[[nodiscard]] tl::unexpected<Error> corrections_hold_unchanged_code();

}  // namespace patchcensus
