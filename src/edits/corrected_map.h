// A new map from an old one. Its corrections are a map on the same grid, which is nearly all
// `unchanged_code`. Packs that one code fills take no room, so they are as small as what changed.
#pragma once

#include <set>

#include "grid/source.h"

namespace patchcensus {

inline constexpr Code unchanged_code = min_code;

// No-data that must erase nothing. Reading fails if the old map has data there.
inline constexpr Code unconfirmed_gap_code = min_code + 1;

[[nodiscard]] std::shared_ptr<const CellSource> corrected(
    std::shared_ptr<const CellSource> old_map, std::shared_ptr<const CellSource> corrections);

struct CorrectedTile {
  std::shared_ptr<const CellSource> cells;
  Rect place;                // Within the map.
  std::set<Code> confirmed;  // The classes that the user's rules for this tile make.
};

// A later tile covers an earlier one. `gap` is what a tile's no-data becomes: no_data, or one of
// the two codes above. `classes` are the old map's, if they are known. Reading refuses a tile that
// may be coded otherwise: one with a class that is new to the map, that the map's import has or may
// have replaced, or that has another name in the tile.
[[nodiscard]] std::shared_ptr<const CellSource> corrections_from(MapInfo map,
                                                                 std::set<Code> classes,
                                                                 std::vector<CorrectedTile> tiles,
                                                                 Code gap);

[[nodiscard]] tl::unexpected<Error> corrections_hold_reserved_code();

}  // namespace patchcensus
