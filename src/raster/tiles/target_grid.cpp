#include "raster/tiles/target_grid.h"

#include "raster/crs/georeference.h"
#include "raster/vector/place_changes.h"

namespace patchcensus {
namespace {

// Its outline, closely enough to find the outermost cell, and a coarser lattice within.
Ring points_of(const Rect& tile) {
  constexpr int steps = 256;
  Ring points;
  for (int down = 0; down <= steps; ++down) {
    const int stride = down % steps == 0 ? 1 : down % 16 == 0 ? 16 : steps;
    for (int across = 0; across <= steps; across += stride) {
      points.push_back({static_cast<double>(tile.col * steps + tile.cols * across) / steps,
                        static_cast<double>(tile.row * steps + tile.rows * down) / steps});
    }
  }
  return points;
}

// In the target's coordinates, where x may run on across 180 degrees. Nothing if part of the tile
// has no place there.
std::optional<Box> box_of_tile(const Rect& tile, const Geotransform& transform,
                               const CrsPair& way) {
  Ring points = points_of(tile);
  transform_ring(transform, points);
  if (!way.to_drawn) return box_around(points);
  way.to_drawn(points);
  if (!std::ranges::all_of(points, has_place)) return std::nullopt;
  const double middle = points[points.size() / 2].x;
  for (Vertex& point : points) point.x = way.drawn.unwrap(point.x, middle);
  Box box = box_around(points);
  for (const double y : {-way.drawn.pole_y, way.drawn.pole_y}) {
    Ring pole{{middle, y}};
    way.to_map(pole);
    transform_ring(inverse_of(transform), pole);
    if (box_of(tile).contains({pole[0], pole[0]})) box.add({{middle, y}, {middle, y}});
  }
  const double turn = way.drawn.period;
  if (turn > 0 && box.width() > 0.9 * turn) box = {{-turn / 2, box.min.y}, {turn / 2, box.max.y}};
  return box;
}

// The parts of `box` between -180 and 180 degrees.
Box within_one_turn(const Box& box, double turn) {
  const double slack = 1e-12 * turn;
  Box part = box.shifted(-turn * std::floor((box.min.x + slack) / turn + 0.5));
  if (part.max.x > turn / 2 + slack) part = {{-turn / 2, box.min.y}, {turn / 2, box.max.y}};
  return part;
}

// The smallest grid with lines at multiples of its cell size that has every centre within `extent`.
// Round the Earth, it has the number of columns with which its two ends meet best.
Result<TargetGrid> grid_over(const Box& extent, double turn, TargetGrid grid) {
  const double size = grid.cell_size;
  const double west = std::ceil(extent.min.x / size - 0.5);
  const double north = std::floor(extent.max.y / size + 0.5);
  const bool goes_round = turn > 0 && extent.width() >= turn * (1 - 1e-12);
  const double cols =
      goes_round ? std::round(turn / size) : std::floor(extent.max.x / size + 0.5) - west;
  const double rows = north - std::ceil(extent.min.y / size - 0.5);
  if (!(std::min(cols, rows) >= 1 && std::max(cols, rows) <= max_side_cells)) {
    return fail(Problem::bad_input,
                "A cell size of {} would give {} x {} cells; give --to-cell-size in the units of "
                "the new CRS.",
                size, cols, rows);
  }
  grid.transform = {west * size, size, 0, north * size, 0, -size};
  grid.shape = {static_cast<int64_t>(cols), static_cast<int64_t>(rows)};
  return grid;
}

Rect cells_near(const Box& box, const TargetGrid& grid) {
  Ring corners = box.outline();
  transform_ring(inverse_of(grid.transform), corners);
  const Box cells = box_around(corners);
  const auto whole = [](double place) { return std::llround(std::clamp(place, -0x1p40, 0x1p40)); };
  const Rect near{whole(cells.min.x), whole(cells.min.y), whole(cells.max.x) - whole(cells.min.x),
                  whole(cells.max.y) - whole(cells.min.y)};
  return intersect(grown(near, 2), {0, 0, grid.shape.cols, grid.shape.rows});
}

Result<std::string> crs_of(std::span<const Zone> zones, const TargetGrid& grid) {
  const std::string& first = zones.front().info.crs_wkt;
  if (grid.crs.empty() && grid.cell_size > 0) {
    if (std::ranges::all_of(zones, [&](const Zone& zone) { return zone.info.crs_wkt == first; }))
      return first;
    return fail(Problem::bad_input, "The tiles have several CRSs; choose one with --to-crs.");
  }
  if (std::ranges::any_of(
          zones, [&](const Zone& zone) { return zone.info.crs_wkt.empty() != grid.crs.empty(); })) {
    return fail(
        Problem::bad_input,
        "The map or the new grid has no CRS, so the one cannot be put on the other; give it one.");
  }
  if (grid.cell_size == 0) return grid.crs;
  if (const Crs crs = crs_from(grid.crs)) return wkt_of(crs.get());
  return fail(Problem::bad_input,
              "--to-crs names no known CRS; give a code such as EPSG:4326, or WKT.");
}

}  // namespace

Result<Footprints> footprints_of(std::span<const Zone> zones, const TargetGrid& asked) {
  const ErrorTrap for_points_without_a_place;
  TRY_ASSIGN(const std::string crs, crs_of(zones, asked));
  std::vector<std::pair<size_t, std::optional<Box>>> boxes;
  Box extent;
  double turn = 0;
  for (size_t i = 0; i < zones.size(); ++i) {
    const auto way = way_between(crs, zones[i].info.crs_wkt);
    if (!way)
      return fail(Problem::bad_input,
                  "No way leads from the map's CRS to the new one; check both.");
    turn = way->drawn.period;
    for (const Rect& tile : zones[i].tiles) {
      const auto box =
          boxes.emplace_back(i, box_of_tile(tile, zones[i].info.transform, *way)).second;
      if (box) extent.add(turn > 0 && way->to_drawn ? within_one_turn(*box, turn) : *box);
      if (box || asked.cell_size == 0) continue;
      return fail(Problem::bad_input,
                  "Part of the map has no place in the new CRS; choose another, or the part to "
                  "keep with --like.");
    }
  }
  TRY_ASSIGN(const TargetGrid grid, asked.cell_size > 0 ? grid_over(extent, turn, asked) : asked);
  Footprints found{describe_grid(grid.shape, grid.transform, crs).map};
  for (const auto& [zone, box] : boxes) {
    for (const double shift : std::set{-turn, 0.0, turn}) {
      // One raster may be so much larger than the grid that its points say nothing of that.
      const Rect rect = box && (boxes.size() > 1 || asked.cell_size > 0)
                            ? cells_near(box->shifted(shift), grid)
                            : found.map.rect();
      if (rect.empty()) continue;
      found.rects.push_back(rect);
      found.zone_of_rect.push_back(zone);
    }
  }
  if (!found.rects.empty()) return found;
  return fail(Problem::bad_input,
              "No tile overlaps the map of --like; check their CRSs and extents.");
}

}  // namespace patchcensus
