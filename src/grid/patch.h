// A patch, or as much of one as has been seen, and the edges between classes.
#pragma once

#include <compare>
#include <cstdint>

#include "base/wide.h"
#include "grid/cells.h"

namespace patchcensus {

enum class Connectivity { four = 4, eight = 8 };

// A cell's place as one number, which sorts in row-major order.
using Place = uint64_t;

[[nodiscard]] constexpr Place place_of(int64_t col, int64_t row) {
  return static_cast<uint64_t>(row) << 32 | static_cast<uint64_t>(col);
}
[[nodiscard]] constexpr int64_t row_of(Place place) {
  return static_cast<int64_t>(place >> 32);
}
[[nodiscard]] constexpr int64_t col_of(Place place) {
  return static_cast<int64_t>(place & 0xffffffff);
}

// A patch's name as one number: the place of its first cell in the whole map, counted from 1.
[[nodiscard]] constexpr uint64_t id_of(Place first, int64_t map_cols) {
  return static_cast<uint64_t>(row_of(first) * map_cols + col_of(first) + 1);
}

struct Patch {
  Place first = 0;  // Its first cell in row-major order, which is its name.
  uint64_t area_cells = 0;
  uint64_t perimeter_faces = 0;
  uint64_t upright_faces = 0;  // Those that look west or east, and are as long as a cell is high.
  Code code = 0;

  // Zeros, except in a job with an edge depth.
  uint64_t cores = 0;
  Uint128 core_size = 0;

  // Zeros, except on a longitude/latitude map: its true area and perimeter, in GroundUnits.
  Uint128 ground_area = 0;
  Uint128 ground_length = 0;

  // Its area, in the unit that is true on this map: ground units, or else cells.
  [[nodiscard]] Uint128 size() const { return ground_area != 0 ? ground_area : area_cells; }

  auto operator<=>(const Patch&) const = default;
};

// Faces between two different classes, each counted once. The map's outside counts as no_data.
struct Edge {
  Code low = 0;
  Code high = 0;  // Above `low`, so no_data is always here.
  uint64_t faces = 0;
  uint64_t upright_faces = 0;
  Uint128 ground_length = 0;

  auto operator<=>(const Edge&) const = default;
};

}  // namespace patchcensus
