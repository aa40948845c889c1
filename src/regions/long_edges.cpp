#include "regions/long_edges.h"

#include <cmath>

#include "regions/box.h"

namespace patchcensus {

void cut_long_edges(std::vector<Region>& regions) {
  constexpr double parts_of_the_width = 4;  // Enough for a raster of two turns.
  Box all;
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) all.add(box_around(polygon.front()));
  }
  const double longest = all.width() / parts_of_the_width;
  const auto is_long = [&](Vertex a, Vertex b) { return std::abs(a.x - b.x) > longest; };
  const auto cut = [&](Ring& ring) {
    for (auto at = std::ranges::adjacent_find(ring, is_long); at != ring.end();) {
      const Vertex middle{(at[0].x + at[1].x) / 2, (at[0].y + at[1].y) / 2};
      at = ring.insert(at + 1, middle) - 1;
      at = std::adjacent_find(at, ring.end(), is_long);
    }
  };
  for (Region& region : regions) {
    for (Polygon& polygon : region.polygons) std::ranges::for_each(polygon, cut);
  }
}

}  // namespace patchcensus
