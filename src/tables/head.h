// The first object that a reader needs. It lists the groupings, and the tables of the landscapes
// that are closed: the whole map, and the large regions of the sets that were declared.
#pragma once

#include "packed/packed_map.h"
#include "tables/format.h"

namespace patchcensus::tables {

// Each level of the tree has squares four times as wide as the one below.
inline constexpr int64_t least_square_side = 4 * pack_side;
inline constexpr int64_t squares_across_parent = 4;

struct TabledLandscape {
  Rect box;
  std::string outline;               // A hash of a region's polygons. Empty for the whole map.
  std::vector<TableLayout> layouts;  // By grouping.
};

// The objects that hold only networks.
enum class Networks {
  whole_sizes,  // Of a pack, or of a largest square that one class fills, with its outside.
  of_packs,     // The builder's own: those of a square's packs,
  handed_down,  // and a square's with its outside, and then that outside.
};

struct Head {
  uint64_t key = 0;  // As key_of gives it.
  int64_t square_side = least_square_side;
  int levels = 0;  // Of the whole map's squares. Those that one code fills have no object.
  std::vector<Grouping> groupings;
  std::vector<TabledLandscape> landscapes;  // The whole map comes first.
  int64_t pack_side = patchcensus::pack_side;
  std::vector<bool> has_whole_sizes;  // By grouping.

  [[nodiscard]] int64_t side_of(int level) const { return square_side << 2 * level; }

  // Of the table of a landscape's box, or of a square within it.
  [[nodiscard]] std::string name_of(size_t landscape, size_t grouping, const Rect& rect) const;
  [[nodiscard]] uint64_t seed_of(size_t landscape, size_t grouping, const Rect& rect) const;

  [[nodiscard]] static std::string name_of(Networks kind, size_t grouping, const Rect& rect);
  [[nodiscard]] uint64_t seed_of(Networks kind, size_t grouping, const Rect& rect) const {
    return seed_of(0, grouping, rect) + static_cast<uint64_t>(kind);
  }
};

// Stands for the format, the map's cells and their sizes.
[[nodiscard]] uint64_t key_of(const PackedMap& map);

// Those in which a map's tables are measured.
[[nodiscard]] inline SizeMetrics metrics_of_tables(const MapInfo& map) {
  return {map.cell, map.rect().cell_count()};
}

// Whether a patch has the same values under both.
[[nodiscard]] bool measure_alike(const SizeMetrics& a, const SizeMetrics& b);

[[nodiscard]] std::string encode(const Head& head);

// Nothing if it is damaged, or was built for other cells.
[[nodiscard]] std::optional<Head> decode_head(std::string_view bytes, const PackedMap& map);

}  // namespace patchcensus::tables
