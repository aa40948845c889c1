#include "census/zones.h"

#include "base/called_off.h"
#include "base/check.h"
#include "edits/sampling.h"
#include "outlines/trace.h"

namespace patchcensus {
namespace {

// With the tracer's vertices, and the rings of specks.
constexpr uint64_t bytes_per_corner = 100;

std::map<Code, std::vector<CellRun>> runs_in(const Cells& cells) {
  std::map<Code, std::vector<CellRun>> runs;
  const Rect& rect = cells.rect();
  for (auto row = static_cast<int32_t>(rect.row); row < rect.end_row(); ++row) {
    const uint8_t* const first = cells.at(rect.col, row);
    const auto col_at = [&](const uint8_t* at) {
      return static_cast<int32_t>(rect.col + (at - first));
    };
    for (const uint8_t *at = first, *end = first; at < first + rect.cols; at = end) {
      end = std::find_if(at, first + rect.cols, [&](uint8_t byte) { return byte != *at; });
      const Code code = cells.palette[*at];
      if (is_class(code))
        runs[code].push_back({.row = row, .col = col_at(at), .end_col = col_at(end)});
    }
  }
  return runs;
}

// The nudge keeps every centre off the sides, where it would be in both zones.
Polygon polygon_of(const std::vector<CornerRing>& rings, const Geotransform& transform) {
  Polygon polygon;
  for (const CornerRing& corners : rings) {
    Ring& ring = polygon.emplace_back();
    ring.reserve(corners.size() + 1);
    for (const Place corner : corners) {
      ring.push_back({static_cast<double>(col_of(corner)) - sampling_nudge_cells,
                      static_cast<double>(row_of(corner)) - sampling_nudge_cells});
    }
    ring.push_back(ring.front());
    transform_ring(transform, ring);
  }
  return polygon;
}

tl::unexpected<Error> too_large(uint64_t most, std::string_view what) {
  return fail(
      Problem::bad_input,
      "A map of zones may have {} {} at most; import a coarser one, or take each zone as a --mask.",
      most, what);
}

}  // namespace

Result<RegionLayer> zones_of(const CellSource& map, const Reserve& reserve) {
  const MapInfo& info = map.info();
  if (info.rect().cell_count() > max_cells_of_zones) return too_large(max_cells_of_zones, "cells");
  std::map<Code, Corners> zones;
  size_t corner_count = 0;
  Cells cells;
  for (const Rect& tile : tiles_of(info.rect(), {1024, 1024})) {
    TRY(check_still_wanted());
    TRY(map.read(tile, cells));
    for (const auto& [code, runs] : runs_in(cells)) {
      corner_count -= zones[code].size();
      add_corners(runs, zones[code]);
      corner_count += zones[code].size();
    }
    if (corner_count > max_corners_of_zones) return too_large(max_corners_of_zones, "corners");
    TRY(reserve(bytes_per_corner * corner_count));
  }
  if (zones.empty()) return fail(Problem::bad_input, "The map of zones has no data; name another.");
  RegionLayer layer{.crs = info.crs_wkt};
  for (auto& [code, corners] : zones) {
    TRY(check_still_wanted());
    simplify(corners);
    const auto outline = trace_outline(std::exchange(corners, {}));
    CHECK(outline, "the corners of the zone {} make no outline", code);
    Region& region = layer.regions.emplace_back(Region{.name = std::to_string(code)});
    for (const auto& rings : *outline) region.polygons.push_back(polygon_of(rings, info.transform));
  }
  return layer;
}

}  // namespace patchcensus
