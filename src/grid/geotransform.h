// GDAL's geotransform: from a column and a row to the map's own coordinates, or the other way.
//
// A vertex that is meant to lie on a cell's centre falls a last bit to one side of it. Which side
// depends on the order of the operations, so here it is GDAL's.
#pragma once

#include <array>

namespace patchcensus {

using Geotransform = std::array<double, 6>;

[[nodiscard]] inline std::array<double, 2> transformed(const Geotransform& t, double x, double y) {
  return {t[0] + x * t[1] + y * t[2], t[3] + x * t[4] + y * t[5]};
}

[[nodiscard]] inline Geotransform inverse_of(const Geotransform& t) {
  if (t[2] == 0 && t[4] == 0) return {-t[0] / t[1], 1 / t[1], 0, -t[3] / t[5], 0, 1 / t[5]};
  const double scale = 1 / (t[1] * t[5] - t[2] * t[4]);
  return {(t[2] * t[3] - t[0] * t[5]) * scale,  t[5] * scale,  -t[2] * scale,
          (-t[1] * t[3] + t[0] * t[4]) * scale, -t[4] * scale, t[1] * scale};
}

}  // namespace patchcensus
