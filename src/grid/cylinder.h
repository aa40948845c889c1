// The latitudes of a cylindrical projection's rows.
//
// In such a projection x is longitude at some scale, and y depends on the latitude alone. So a map
// in one is a longitude/latitude map whose rows are unevenly spaced, and is measured like one. As
// in grid/ground.h, every processor rounds these formulas alike, which PROJ does not promise.
#pragma once

#include <cstdint>

namespace patchcensus {

// Ledger records hold these numbers.
enum class RowSpacing : uint8_t {
  even,
  mercator,
  spherical_mercator,
  equal_area,
  spherical_equal_area,
  miller,
  compact_miller,
  patterson,
  gall,
  central,
};

// In degrees, from -90 to 90. `y_deg` is y on a cylinder of radius one, as if it were an angle.
// The formulas are from Snyder, Map Projections: A Working Manual (1987).
[[nodiscard]] double latitude_on_cylinder(RowSpacing spacing, double y_deg, double flattening);

}  // namespace patchcensus
