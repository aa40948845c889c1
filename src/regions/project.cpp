#include "regions/project.h"

#include <malloc.h>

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

constexpr double max_added_vertices = 8e6;  // 128 MB.
constexpr uint64_t spare_bytes_for_copies = 128 << 20;
constexpr size_t polygons_worth_a_trim = 100'000;

// A sandbox and its node each hold them as polygons and as a message.
constexpr uint64_t copies_of_results = 4;

std::vector<Region> regroup(std::vector<Region> regions, std::vector<Projected> projected) {
  auto next = projected.begin();
  for (Region& region : regions) {
    const auto end = next + std::ssize(std::exchange(region.polygons, {}));
    for (; next != end; ++next) {
      std::ranges::move(next->polygons, std::back_inserter(region.polygons));
    }
  }
  return regions;
}

const Region& owner_of(size_t polygon, const std::vector<Region>& regions) {
  auto region = regions.begin();
  for (; polygon >= region->polygons.size(); ++region) polygon -= region->polygons.size();
  return *region;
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
  const double vertices = 2 * static_cast<double>(count_vertices(regions)) + max_added_vertices;
  const auto reserve = [&, drawn_bytes = memory_bytes_of(regions)](uint64_t result_bytes,
                                                                   uint64_t fragment_bytes) {
    const uint64_t added_bytes = std::max(result_bytes, drawn_bytes) - drawn_bytes;
    return reserve_extra(copies_of_results * added_bytes + fragment_bytes);
  };
  ProjectionLimits limits{std::clamp(wanted, finest_tolerance_cells * cell, coarsest), vertices,
                          limit, reserve};
  std::vector<Fragment> fragments = take_fragments(regions, crs.drawn);
  auto projected = TileProjector(crs, map, limits).project(fragments);
  if (!projected && !projected.error().refusal && limits.tolerance < coarsest) {
    limits.tolerance = coarsest;
    projected = TileProjector(crs, map, limits).project(fragments);
  }
  // Their many small blocks would be of no use to the long lists that the caller makes next.
  const size_t count = std::exchange(fragments, std::vector<Fragment>()).size();
  if (count > polygons_worth_a_trim) malloc_trim(0);
  if (projected) return regroup(std::move(regions), std::move(*projected));
  if (const auto& refusal = projected.error().refusal) return fail(*refusal);
  return fail(Problem::bad_input,
              "The region '{}' cannot be placed on the map, because following its edges into the "
              "map's CRS takes too much work; give fewer regions, or give them in the map's CRS.",
              owner_of(projected.error().polygon, regions).name);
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
