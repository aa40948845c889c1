#include "regions/fragment.h"

namespace patchcensus {
namespace {

// A meridian can run exactly through the centres of cells, as on a polar map, and rounding would
// then drop some of them into the slit of a polygon that was split at 180 degrees. So polygons move
// east by this part of a turn, and those cells go to the western side, as mask.h has it. It is
// three micrometres, which is too little for PROJ to wrap 180 round to -180.
constexpr double nudge_turns = 8e-14;

Fragment fragment_of(Polygon rings, bool is_whole) {
  const Box box = box_around(rings.front());
  return {std::make_shared<const Polygon>(std::move(rings)), box, is_whole};
}

}  // namespace

Fragment whole_fragment(Polygon polygon, const Plane& plane) {
  shift(polygon, nudge_turns * plane.period);
  return fragment_of(std::move(polygon), true);
}

std::vector<Fragment> fragments_within(const Fragment& fragment, Box box, const Plane& plane) {
  // A box this wide could take the same ground twice, from two periods.
  const bool is_wide = plane.period > 0 && box.width() > plane.period / 2;
  if (is_wide) box = {{-unbounded, box.min.y}, {unbounded, box.max.y}};
  std::vector<Fragment> within;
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
    within.push_back(fragment_of(std::move(rings), fragment.is_whole && is_inside));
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
