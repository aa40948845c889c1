// What some squares of a map show of each value: its share of the rim, and its patches inland.
#pragma once

#include <map>

#include "grid/cells.h"

namespace patchcensus {

// Where a value lies. The rim is the raster's edge, or the no-data that surrounds the map.
struct Lie {
  bool keeps_to_the_rim = false;  // Apart from a few holes. It may be a mere sliver.
  bool pads = false;              // Likewise, and it holds a good part of the rim.
  bool is_only_outside = false;   // It has no patch inland, though that may be by chance.
  bool is_round_a_crop = false;   // The land within reaches all four sides, unlike an island.
  bool is_a_margin = false;       // It fills a side, and ends along a row or a column.
  bool surrounds = false;         // It holds most of the rim, however much of it lies inland.
  bool has_little_land = false;   // So little that a class may surround it by chance.
  bool is_scarce_within_land = false;
  bool is_matrix = false;   // The other values lie scattered in it, and seldom meet.
  bool is_stray = false;    // It is not mixed with the others as a class is, but lies as clouds do.
  bool is_plateau = false;  // It covers stretches, as no single amount would.
  double share_of_cells = 0;
};

class FillEvidence {
 public:
  struct Traces {
    uint64_t cells = 0;
    uint64_t corners = 0;        // Of the raster.
    uint64_t edge_faces = 0;     // On the raster's edge.
    uint64_t no_data_faces = 0;  // Towards no-data.
    uint64_t land_faces = 0;     // Towards other values.
    uint64_t enclosed = 0;       // Patches that touch neither no-data nor the side of their square.
    uint64_t enclosed_4_way = 0;     // The same, if cells do not join at their corners.
    uint64_t cells_within_land = 0;  // In a row, from the first to the last cell that is not 0.

    void operator+=(const Traces& other);
  };

  void add(const Cells& square, const Palette& palette, const Rect& map);

  // Whether more squares are needed to tell if it is padding, or else if it is stray.
  [[nodiscard]] bool is_in_doubt(Code code, bool may_be_stray) const;
  [[nodiscard]] bool lies_inland(Code code) const;
  [[nodiscard]] Lie lie_of(Code code) const;

 private:
  [[nodiscard]] double share_of_rim(const Traces& own) const;
  [[nodiscard]] bool has_only_holes(const Traces& own) const;
  [[nodiscard]] bool is_stray(const Traces& own) const;

  std::map<Code, Traces> of_value_;
  Traces all_;  // Their sum.
  Traces of_no_data_;
};

}  // namespace patchcensus
