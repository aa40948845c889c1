#include "regions/project.h"

#include <utility>

#include "regions/tile_projector.h"

namespace patchcensus {
namespace {

// Edges are followed to 5 cm, or on a large map to a part of its side, since finer edges have more
// vertices, which slow the census too. The tolerance always stays within a range of parts of a
// cell.
constexpr double tolerance_m = 0.05;
constexpr double tolerance_sides = 2e-8;
constexpr double finest_tolerance_cells = 1e-5;
constexpr double coarsest_tolerance_cells = 1e-2;

// A polygon that would gain more than the first gets the coarsest tolerance. All together may gain
// the second, which is 384 MB.
constexpr double most_added_to_a_fine_polygon = 2e6;
constexpr double max_added_vertices = 24e6;
constexpr double max_added_to_one_polygon = 8e6;

constexpr uint64_t spare_bytes_for_copies = 128 << 20;

// A sandbox and its node each hold them as polygons and as a message.
constexpr uint64_t copies_of_results = 4;

tl::unexpected<Error> too_much_work(const Region& region) {
  return fail(Problem::bad_input,
              "The region '{}' cannot be placed on the map, because following its edges into the "
              "map's CRS takes too much work; give fewer regions, or give them in the map's CRS.",
              region.name);
}

}  // namespace

Result<std::vector<Region>> project_regions(std::vector<Region> regions, const CrsPair& crs,
                                            const MapInfo& map, const TimeLimit& limit,
                                            const Reserve& reserve_extra) {
  const Geotransform& t = map.transform;
  const double cell = std::min(std::hypot(t[1], t[4]), std::hypot(t[2], t[5]));
  const double coarsest = coarsest_tolerance_cells * cell;
  const double side = cell * static_cast<double>(std::max(map.shape.cols, map.shape.rows));
  const double wanted = std::max(tolerance_m / crs.map.metres_per_unit, tolerance_sides * side);
  uint64_t added_bytes = 0;  // To the polygons that are done.
  uint64_t drawn_bytes = 0;  // Of the one in hand.
  const auto beyond_drawn = [&](uint64_t bytes) { return bytes - std::min(bytes, drawn_bytes); };
  const auto reserve = [&](uint64_t result_bytes, uint64_t fragment_bytes) {
    return reserve_extra(copies_of_results * (added_bytes + beyond_drawn(result_bytes)) +
                         fragment_bytes);
  };
  const double tolerance = std::clamp(wanted, finest_tolerance_cells * cell, coarsest);
  TileProjector fine(crs, map, {tolerance, limit, reserve});
  TileProjector coarse(crs, map, {coarsest, limit, reserve});
  double vertices_left = max_added_vertices;
  for (Region& region : regions) {
    for (Polygon& polygon : std::exchange(region.polygons, {})) {
      drawn_bytes = memory_bytes_of(polygon);
      const double own_share = 2 * static_cast<double>(count_vertices(polygon));
      const Fragment whole = whole_fragment(std::move(polygon), crs.drawn);
      const auto project = [&](TileProjector& projector, double most_added) {
        double left = own_share + most_added;
        auto result = projector.project(whole, left);
        if (result) vertices_left -= most_added - left;
        return result;
      };
      auto projected = project(fine, most_added_to_a_fine_polygon);
      if (!projected && !projected.error().refusal)
        projected = project(coarse, max_added_to_one_polygon);
      if (!projected)
        return fail(projected.error().refusal.value_or(too_much_work(region).value()));
      if (vertices_left < 0) return too_much_work(region);
      uint64_t bytes = 0;
      for (Polygon& each : *projected) {
        bytes += memory_bytes_of(region.polygons.emplace_back(std::move(each)));
      }
      added_bytes += beyond_drawn(bytes);
    }
  }
  return regions;
}

Result<> wrap_regions(std::vector<Region>& regions, const Plane& plane, const MapInfo& map,
                      const Reserve& reserve_extra) {
  // On a map that goes round the Earth once, even a polygon on its edge needs only one copy.
  const uint64_t most_copied_bytes = memory_bytes_of(regions) + spare_bytes_for_copies;
  uint64_t copied_bytes = 0;
  const Box target = box_on_the_map(map.rect(), map);
  for (Region& region : regions) {
    const size_t count = region.polygons.size();
    for (size_t i = 0; i < count; ++i) {
      const auto shifts = plane.shifts_onto(box_around(region.polygons[i].front()), target);
      for (size_t k = 1; k < shifts.size(); ++k) {
        copied_bytes += memory_bytes_of(region.polygons[i]);
        if (copied_bytes > most_copied_bytes) {
          return fail(
              Problem::bad_input,
              "The regions lie on this map several times over, since it spans more than 360 "
              "degrees, and their copies take too much memory; give fewer at a time.");
        }
        TRY(reserve_extra(copies_of_results * copied_bytes));
        region.polygons.push_back(region.polygons[i]);
        shift(region.polygons.back(), shifts[k]);
      }
      if (!shifts.empty()) shift(region.polygons[i], shifts.front());
    }
  }
  return {};
}

}  // namespace patchcensus
