// What the builder of a map's tables has to do. Every task works this out alike.
//
// A landscape's box is cut into squares, level above level. Each square's table is built from those
// of the level below, and at the bottom from the cells. So each level is a pass whose *units* do
// not depend on each other, and no task holds more than a few tables and one rim.
#pragma once

#include "analyses/index_builders.h"
#include "regions/region_set.h"
#include "tables/head.h"

namespace patchcensus::tables {

// Only tests change these, to get deep trees on small maps.
struct BuildSettings {
  int64_t square_side = least_square_side;
  int64_t tile_side = 512;  // Folded at once. Larger ones are no quicker, and noise fills memory.
  bool takes_any_size = false;
  int64_t pack_side = patchcensus::pack_side;
};

struct Unit {
  size_t landscape = 0;
  size_t grouping = 0;
  Rect rect;
};

struct TablePlan {
  struct StoredRegion {
    std::shared_ptr<const RegionSet> set;  // Null for the whole map.
    std::span<const PlacedPolygon> polygons;
  };

  Head head;                               // Without its layouts.
  std::vector<StoredRegion> regions;       // By landscape.
  std::vector<std::vector<Unit>> squares;  // By level.
  std::vector<Unit> landscapes;

  // How many levels of squares lie under a landscape with this box.
  [[nodiscard]] int levels_under(const Rect& box) const;

  // Whether that square is a unit. If not, one code fills it, or it lies outside the region.
  [[nodiscard]] bool has_square(size_t landscape, const Rect& rect, const PackedMap& map) const;
};

// Those of a map with so many cells. `declared` are as in IndexInputs::request.
[[nodiscard]] std::vector<Grouping> groupings_for(const MapInfo& map, std::span<const Code> classes,
                                                  const Json& declared, uint64_t cells);

// The same from a map's record.
[[nodiscard]] std::vector<Grouping> groupings_for(const MapInfo& map, std::span<const Code> classes,
                                                  std::span<const std::string> declared);

[[nodiscard]] Result<TablePlan> plan_tables(const IndexInputs& inputs,
                                            const BuildSettings& settings);

}  // namespace patchcensus::tables
