// What placing polygons needs to know of two CRSs. src/raster gets it from PROJ.
#pragma once

#include <cmath>
#include <functional>
#include <span>

#include "regions/box.h"

namespace patchcensus {

// The coordinates of one CRS.
struct Plane {
  // Adding this to x goes once round the Earth: 360 for degrees, and about 40,000 km for Mercator
  // and other cylindrical projections. Zero where x does not repeat.
  double period = 0;
  double pole_y = unbounded;  // 90 for degrees. Finite only for longitude and latitude.
  double metres_per_unit = 1;

  [[nodiscard]] bool is_lon_lat() const { return pole_y != unbounded; }

  // Of all the values that mean the same as `x`, the nearest to `near`.
  [[nodiscard]] double unwrap(double x, double near) const {
    return period == 0 ? x : x + period * std::round((near - x) / period);
  }

  // From 177 to -177 is 354 degrees, as GeoJSON defines it, but its author may have meant 6. There
  // is no doubt about an edge that goes all the way round, or along a pole.
  [[nodiscard]] bool has_edge_in_doubt(std::span<const Vertex> line) const;

  // Roughly, and for short distances.
  [[nodiscard]] double metres_between(Vertex a, Vertex b) const;

  // The multiples of the period that move `box` onto `target`, or zero alone if there is no period
  // and they meet.
  [[nodiscard]] std::vector<double> shifts_onto(const Box& box, const Box& target) const;
};

// Continues a sentence about a shape with such an edge.
inline constexpr std::string_view about_edge_in_doubt =
    "has an edge of over 180 degrees of longitude, which could go either way round the Earth; to "
    "cross the antimeridian, write 183 for -177 or split it at 180, and for the long way, add a "
    "vertex in between.";

// Moves points into another CRS. A point that has no place there becomes NaN.
using Transform = std::function<void(std::span<Vertex>)>;

[[nodiscard]] inline bool has_place(Vertex v) {
  return std::isfinite(v.x) && std::isfinite(v.y);
}

struct CrsPair {
  Plane drawn;  // The polygons' own.
  Plane map;
  Transform to_map;
  Transform to_drawn;
  // From the map to its own longitude and latitude, and back. Null if it has none, or is in them.
  Transform round_the_earth;
};

}  // namespace patchcensus
