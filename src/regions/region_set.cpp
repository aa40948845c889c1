#include "regions/region_set.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "regions/box.h"

namespace patchcensus {
namespace {

constexpr FormatTag set_tag = "PCreg002";

// Further out, a double no longer places a crossing to a small part of a cell.
constexpr double farthest_cells = 1e12;

bool is_in_reach(Vertex v) {
  return std::abs(v.x) <= farthest_cells && std::abs(v.y) <= farthest_cells;
}

Rect around(const Rect& a, const Rect& b) {
  if (a.empty()) return b;
  const int64_t col = std::min(a.col, b.col);
  const int64_t row = std::min(a.row, b.row);
  return {col, row, std::max(a.end_col(), b.end_col()) - col,
          std::max(a.end_row(), b.end_row()) - row};
}

Rect cells_around(const Ring& outline) {
  const Box box = box_around(outline);
  const auto col = static_cast<int64_t>(std::floor(box.min.x));
  const auto row = static_cast<int64_t>(std::floor(box.min.y));
  return {col, row, static_cast<int64_t>(std::ceil(box.max.x)) - col,
          static_cast<int64_t>(std::ceil(box.max.y)) - row};
}

bool is_clockwise(const Ring& ring) {
  double twice_area = 0;
  for (size_t i = 2; i < ring.size(); ++i) {
    twice_area += (ring[i - 1].x - ring[0].x) * (ring[i].y - ring[0].y) -
                  (ring[i].x - ring[0].x) * (ring[i - 1].y - ring[0].y);
  }
  return twice_area < 0;
}

// The way that a ring turns decides about level edges (see mask.h), so all turn the same way.
bool move_to_cells(Ring& ring, const Geotransform& to) {
  if (!is_clockwise(ring)) std::ranges::reverse(ring);
  transform_ring(to, ring);
  return std::ranges::all_of(ring, is_in_reach);
}

Polygon read_polygon(Reader& in) {
  Polygon polygon;
  for (size_t rings = in.count(); rings > 0 && in.ok(); --rings) {
    Ring& ring = polygon.emplace_back(in.count());
    for (Vertex& vertex : ring) vertex = in.fixed<Vertex>();
    in.require(ring.size() >= 4 && ring.front() == ring.back() &&
               std::ranges::all_of(ring, is_in_reach));
  }
  in.require(!polygon.empty());
  return polygon;
}

}  // namespace

RegionSet::RegionSet(std::vector<Region> regions, const Rect& window)
    : regions_(std::move(regions)), boxes_(regions_.size()) {
  for (uint32_t region = 0; region < regions_.size(); ++region) {
    const std::vector<Polygon>& polygons = regions_[region].polygons;
    for (uint32_t polygon = 0; polygon < polygons.size(); ++polygon) {
      const Rect box = intersect(cells_around(polygons[polygon].front()), window);
      if (box.empty()) continue;
      parcels_.push_back({box, region, polygon});
      boxes_[region] = around(boxes_[region], box);
      bounds_ = around(bounds_, box);
    }
  }
  if (bounds_.empty()) bounds_ = {window.col, window.row, 1, 1};
}

Result<RegionSet> RegionSet::place(std::vector<Region> regions, const MapInfo& map,
                                   const Rect& window) {
  const Geotransform to_cells = inverse_of(map.transform);
  for (Region& region : regions) {
    for (Polygon& polygon : region.polygons) {
      for (Ring& ring : polygon) {
        if (move_to_cells(ring, to_cells)) continue;
        return fail(Problem::bad_input,
                    "The region '{}' has a vertex impossibly far from the map; check its CRS.",
                    region.name);
      }
    }
  }
  return RegionSet(std::move(regions), window);
}

RegionSet RegionSet::grid(int64_t side_cells, const Rect& window) {
  std::vector<Region> squares;
  for (int64_t down = 0; down < divide_up(window.rows, side_cells); ++down) {
    for (int64_t across = 0; across < divide_up(window.cols, side_cells); ++across) {
      const Rect square = intersect({window.col + across * side_cells,
                                     window.row + down * side_cells, side_cells, side_cells},
                                    window);
      const auto left = static_cast<double>(square.col);
      const auto right = static_cast<double>(square.end_col());
      const auto top = static_cast<double>(square.row);
      const auto bottom = static_cast<double>(square.end_row());
      const Ring outline{{left, top}, {right, top}, {right, bottom}, {left, bottom}, {left, top}};
      squares.push_back({fmt::format("r{}c{}", down, across), {Polygon{outline}}});
    }
  }
  return {std::move(squares), window};
}

double RegionSet::covered_cells() const {
  double cells = 0;
  for (const Parcel& parcel : parcels_) cells += static_cast<double>(parcel.box.cell_count());
  return cells;
}

std::string encode(const RegionSet& set) {
  Writer out;
  out.number(set.size());
  for (const Region& region : set.regions()) {
    out.text(region.name);
    out.number(region.is_merged ? 1 : 0);
    out.number(region.goes_the_long_way ? 1 : 0);
    out.number(region.polygons.size());
    for (const Polygon& polygon : region.polygons) {
      out.number(polygon.size());
      for (const Ring& ring : polygon) {
        out.number(ring.size());
        for (const Vertex& vertex : ring) out.fixed(vertex);
      }
    }
  }
  return seal(set_tag, out.take());
}

Result<RegionSet> decode_region_set(std::string_view sealed, const Rect& window) {
  TRY_ASSIGN(const std::string_view body, unseal(set_tag, sealed));
  Reader in(body);
  std::vector<Region> regions;
  for (size_t left = in.number_up_to(max_regions); left > 0 && in.ok(); --left) {
    Region& region = regions.emplace_back(Region{std::string(in.text())});
    region.is_merged = in.number_up_to(1) == 1;
    region.goes_the_long_way = in.number_up_to(1) == 1;
    for (size_t polygons = in.count(); polygons > 0 && in.ok(); --polygons) {
      region.polygons.push_back(read_polygon(in));
    }
  }
  in.require(!regions.empty());
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed set of regions");
  return RegionSet(std::move(regions), window);
}

}  // namespace patchcensus
