#include "regions/fragment.h"

namespace patchcensus {
namespace {

// A polygon that was split at 180 degrees, or at 0 and 360, has a slit there. On a polar map the
// slit can run exactly through cells' centres, and rounding would drop some. So its two sides are
// made to overlap by a few micrometres, which is too little for PROJ to wrap them round.
void close_slits(Polygon& polygon, const Plane& plane) {
  const Box box = box_around(polygon.front());
  const double half = plane.period / 2;
  const double overlap = 8e-14 * plane.period;
  for (Vertex& vertex : polygon.front()) {
    const double meridian = half * std::round(vertex.x / half);
    if (std::abs(vertex.x - meridian) > overlap) continue;
    if (vertex.x - box.min.x <= overlap) vertex.x = meridian - overlap;
    if (box.max.x - vertex.x <= overlap) vertex.x = meridian + overlap;
  }
}

Fragment fragment_of(size_t polygon, Polygon rings, bool is_whole) {
  const Box box = box_around(rings.front());
  return {polygon, std::make_shared<const Polygon>(std::move(rings)), box, is_whole};
}

}  // namespace

std::vector<Fragment> take_fragments(std::vector<Region>& regions, const Plane& plane) {
  std::vector<Fragment> fragments;
  for (Region& region : regions) {
    for (Polygon& polygon : region.polygons) {
      if (plane.period > 0) close_slits(polygon, plane);
      fragments.push_back(fragment_of(fragments.size(), std::move(polygon), true));
    }
  }
  return fragments;
}

std::vector<Fragment> fragments_within(std::span<const Fragment> fragments, Box box,
                                       const Plane& plane) {
  // A box this wide could take the same ground twice, from two periods.
  const bool is_wide = plane.period > 0 && box.width() > plane.period / 2;
  if (is_wide) box = {{-unbounded, box.min.y}, {unbounded, box.max.y}};
  std::vector<Fragment> within;
  for (const Fragment& fragment : fragments) {
    for (const double x : (is_wide ? Plane() : plane).shifts_onto(fragment.box, box)) {
      const bool is_inside = box.contains(fragment.box.shifted(x));
      if (is_inside && x == 0) {
        within.push_back(fragment);
        continue;
      }
      Polygon rings = *fragment.rings;
      shift(rings, x);
      if (!is_inside) rings = clip(rings, box);
      if (rings.empty()) continue;
      within.push_back(
          fragment_of(fragment.polygon, std::move(rings), fragment.is_whole && is_inside));
    }
  }
  return within;
}

bool holds(const Fragment& fragment, Vertex point, const Plane& plane) {
  // The pole itself is on the edge of every polygon around it, and counts as inside.
  if (plane.is_lon_lat()) point.y = std::min(point.y, plane.pole_y * (1 - 1e-12));
  return std::ranges::any_of(plane.shifts_onto({point, point}, fragment.box), [&](double x) {
    return contains(*fragment.rings, {point.x + x, point.y});
  });
}

}  // namespace patchcensus
