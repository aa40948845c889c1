// From what we count to hectares and metres.
#pragma once

#include "grid/distortion.h"
#include "grid/ground.h"
#include "grid/patch.h"

namespace patchcensus {

// For the side of a cell. Far beyond these limits, areas and their squares leave a double's range.
[[nodiscard]] constexpr bool is_measurable(double metres) {
  return metres > 1e-12 && metres < 1e12;
}

// Software computes a cell's size from a map's corners, which leaves it off in its last digits. So
// lengths or areas that differ by less than this share are equal, wherever they decide anything.
inline constexpr double size_rounding = 1e-9;

[[nodiscard]] constexpr bool is_at_least(double size, double least) {
  return size >= least * (1 - size_rounding);
}

[[nodiscard]] constexpr bool is_same_size(double one, double other) {
  return is_at_least(one, other) && is_at_least(other, one);
}

struct CellSize {
  double width_m = 1;
  double height_m = 1;
  bool known = true;   // Whether every cell has that size.
  GroundUnits ground;  // Zeros, except on a longitude/latitude or cylindrical map.
  Sizes spoiled;       // By the projection.

  [[nodiscard]] bool varies_by_row() const { return ground.area_m2 > 0; }
  [[nodiscard]] bool gives_metres() const { return known || varies_by_row(); }
  [[nodiscard]] bool gives_areas() const { return gives_metres() && !spoiled.areas; }
  [[nodiscard]] bool gives_lengths() const { return gives_metres() && !spoiled.lengths; }
};

// `size` is as Patch::size counts it. These require that `cell` gives metres.
[[nodiscard]] inline double area_ha(const CellSize& cell, Uint128 size) {
  const double unit_m2 = cell.varies_by_row() ? cell.ground.area_m2 : cell.width_m * cell.height_m;
  return static_cast<double>(size) * unit_m2 / 10'000;
}

[[nodiscard]] inline double oblong_length_m(const CellSize& cell, double upright_faces,
                                            double level_faces) {
  return upright_faces * cell.height_m + level_faces * cell.width_m;
}

[[nodiscard]] inline double length_m(const CellSize& cell, uint64_t faces, uint64_t upright_faces,
                                     Uint128 ground_length) {
  if (cell.varies_by_row()) return static_cast<double>(ground_length) * cell.ground.length_m;
  if (cell.width_m == cell.height_m) return static_cast<double>(faces) * cell.width_m;
  return oblong_length_m(cell, static_cast<double>(upright_faces),
                         static_cast<double>(faces - upright_faces));
}

[[nodiscard]] inline double area_ha(const CellSize& cell, const Patch& patch) {
  return area_ha(cell, patch.size());
}

[[nodiscard]] inline double perimeter_m(const CellSize& cell, const Patch& patch) {
  return length_m(cell, patch.perimeter_faces, patch.upright_faces, patch.ground_length);
}

}  // namespace patchcensus
