#include "regions/bare_points.h"

#include "regions/tile_projector.h"

namespace patchcensus {

Result<> check_are_no_degrees(const Box& points, const MapInfo& map) {
  const Box globe{{-180, -90}, {360, 90}};
  if (!globe.meets(points) || !globe.contains(points)) return {};
  Ring outline = box_of(map.rect()).outline();
  transform_ring(map.transform, outline);
  const Box extent = box_around(outline);
  // On a wide map that holds its origin, such as one of the world, degrees fall on a few cells
  // there. The origin itself is a likely site, since projections are centred on one.
  constexpr double wide = 100'000;
  const bool are_huddled = !map.crs_wkt.empty() &&
                           std::min(extent.width(), extent.height()) > wide &&
                           !Box{{0, 0}, {0, 0}}.contains(points);
  if (extent.meets(globe) && !are_huddled) return {};
  return fail(Problem::bad_input,
              "The points have no CRS, and look like degrees, which the map's coordinates are not; "
              "in a table, give the columns the titles 'longitude' and 'latitude', or else give "
              "the points their CRS.");
}

}  // namespace patchcensus
