#include "regions/region_set.h"

#include <fmt/compile.h>
#include <algorithm>
#include <cmath>

#include "base/called_off.h"
#include "base/in_parallel.h"
#include "base/seal_in_place.h"
#include "regions/box.h"
#include "regions/discs.h"
#include "regions/off_the_map.h"
#include "regions/polygon_bytes.h"
#include "regions/threads_for_vertices.h"
#include "regions/time_limit.h"

namespace patchcensus {
namespace {

constexpr FormatTag set_tag = "PCreg005";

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

// Regions that follow one another, and may repeat each other's vertices. Threads share out the
// groups, and the table of one group's vertices fits a core's cache.
struct Group {
  std::span<const Region> regions;
  size_t vertices = 0;
};

std::vector<Group> groups_of(std::span<const Region> regions) {
  constexpr size_t enough_vertices = 100'000;
  std::vector<Group> groups;
  for (const Region& region : regions) {
    if (groups.empty() || groups.back().vertices >= enough_vertices)
      groups.push_back({{&region, size_t{0}}});
    Group& group = groups.back();
    group.regions = {group.regions.data(), group.regions.size() + 1};
    for (const Polygon& polygon : region.polygons) group.vertices += count_vertices(polygon);
  }
  return groups;
}

std::string encode_group(const Group& group) {
  constexpr size_t usual_bytes_per_region = 32;
  PolygonWriter polygons(group.vertices);
  Writer out;
  out.reserve(group.vertices * (1 + sizeof(Vertex)) +
              group.regions.size() * usual_bytes_per_region);
  out.number(group.regions.size());
  for (const Region& region : group.regions) {
    out.text(region.name);
    out.number(region.is_merged ? 1 : 0);
    out.number(region.goes_the_long_way ? 1 : 0);
    out.number(region.is_partly_off_the_map ? 1 : 0);
    write_disc(out, region.disc);
    out.number(region.polygons.size());
    for (const Polygon& polygon : region.polygons) polygons.write(out, polygon);
  }
  return out.take();
}

void read_group(Reader& in, PolygonReader reader, std::vector<Region>& regions) {
  for (size_t left = in.number_up_to(max_regions - regions.size()); left > 0 && in.ok(); --left) {
    Region& region = regions.emplace_back(Region{std::string(in.text())});
    region.is_merged = in.number_up_to(1) == 1;
    region.goes_the_long_way = in.number_up_to(1) == 1;
    region.is_partly_off_the_map = in.number_up_to(1) == 1;
    region.disc = read_disc(in);
    for (size_t polygons = in.count(); polygons > 0 && in.ok(); --polygons) {
      region.polygons.push_back(reader.read(in, /*least_vertices=*/4));
      in.require(!region.polygons.back().empty());
    }
  }
}

}  // namespace

RegionSet::RegionSet(std::vector<Region> regions, const Rect& window)
    : held_{.size = regions.size(), .regions = std::move(regions)} {
  for (uint32_t region = 0; region < size(); ++region) {
    const std::vector<Polygon>& polygons = held_.regions[region].polygons;
    held_.numbers.push_back(region);
    Rect& region_box = held_.boxes.emplace_back();
    const auto add = [&](Rect box, std::optional<uint32_t> polygon) {
      box = intersect(box, window);
      if (box.empty()) return;
      held_.placed_polygons.push_back({box, region, polygon});
      region_box = around(region_box, box);
      held_.bounds = around(held_.bounds, box);
    };
    for (uint32_t polygon = 0; polygon < polygons.size(); ++polygon) {
      add(cells_around(polygons[polygon].front()), polygon);
    }
    if (const auto& disc = held_.regions[region].disc) {
      for (const Rect& box : boxes_of(*disc)) add(box, {});
    }
  }
  if (held_.bounds.empty()) held_.bounds = {window.col, window.row, 1, 1};
}

Result<RegionSet> RegionSet::place(std::vector<Region> regions, const MapInfo& map,
                                   const Rect& window, double seconds_for_discs) {
  const TimeLimit limit(seconds_for_discs);
  const Geotransform to_cells = inverse_of(map.transform);
  const Ruler ruler(map, map.cell);
  for (Region& region : regions) {
    TRY(check_still_wanted());
    if (region.disc) {
      if (limit.has_passed()) {
        return fail(Problem::bad_input,
                    "Placing the buffers on the map takes too long; give fewer points, or smaller "
                    "--radii.");
      }
      region.disc = placed(*region.disc, map, ruler);
      if (static_cast<size_t>(region.disc->turns) * regions.size() > max_regions) {
        return fail(
            Problem::bad_input,
            "This map goes round the Earth too often for {} buffers; cut it to 360 degrees.",
            regions.size());
      }
      region.is_partly_off_the_map =
          share_off_the_map(*region.disc, map, ruler) > tolerated_share_off_the_map;
    }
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
  const auto lines = [&](int64_t first, int64_t end) {
    std::vector<int64_t> found{first};
    while (found.back() < end) found.push_back(std::min(found.back() + side_cells, end));
    return found;
  };
  return grid(lines(window.col, window.end_col()), lines(window.row, window.end_row()), window);
}

RegionSet RegionSet::grid(std::span<const int64_t> cols, std::span<const int64_t> rows,
                          const Rect& part) {
  const int64_t in_a_row = std::ssize(cols) - 1;
  Contents squares{in_a_row * (rows.size() - 1),
                   {cols[0], rows[0], cols.back() - cols[0], rows.back() - rows[0]}};
  const auto square_at = [](std::span<const int64_t> lines, int64_t cell) {
    return std::ranges::upper_bound(lines, cell) - lines.begin() - 1;
  };
  const int64_t end_down = part.empty() ? 0 : square_at(rows, part.end_row() - 1) + 1;
  const int64_t end_across = square_at(cols, part.end_col() - 1) + 1;
  const int64_t first_down = square_at(rows, part.row);
  const int64_t first_across = square_at(cols, part.col);
  const int64_t count =
      std::max<int64_t>(0, end_down - first_down) * std::max<int64_t>(0, end_across - first_across);
  squares.numbers.reserve(count);
  squares.regions.reserve(count);
  squares.boxes.reserve(count);
  squares.placed_polygons.reserve(count);
  for (int64_t down = first_down; down < end_down; ++down) {
    for (int64_t across = first_across; across < end_across; ++across) {
      const Rect square{cols[across], rows[down], cols[across + 1] - cols[across],
                        rows[down + 1] - rows[down]};
      squares.numbers.push_back(static_cast<uint32_t>(down * in_a_row + across));
      squares.regions.push_back({fmt::format(FMT_COMPILE("r{}c{}"), down, across)});
      squares.boxes.push_back(square);
      squares.placed_polygons.push_back({square, squares.numbers.back()});
    }
  }
  return RegionSet(std::move(squares));
}

size_t RegionSet::position_of(size_t region) const {
  if (held_.numbers.size() == size()) return region;
  return std::ranges::lower_bound(held_.numbers, region) - held_.numbers.begin();
}

bool RegionSet::holds(size_t region) const {
  const size_t position = position_of(region);
  return position < held_.numbers.size() && held_.numbers[position] == region;
}

std::vector<PlacedPolygon> RegionSet::placed_polygons_for(
    const Rect& rect, const Rect& near, std::span<const PlacedPolygon> placed_polygons) const {
  std::vector<PlacedPolygon> found;
  std::ranges::copy_if(placed_polygons, std::back_inserter(found),
                       [&](const PlacedPolygon& placed_polygon) {
                         return !intersect(placed_polygon.box, near).empty() &&
                                !intersect(box_of(placed_polygon.region), rect).empty();
                       });
  return found;
}

double RegionSet::covered_cells() const {
  double cells = 0;
  for (const PlacedPolygon& placed_polygon : placed_polygons())
    cells += static_cast<double>(placed_polygon.box.cell_count());
  return cells;
}

size_t RegionSet::memory_bytes() const {
  constexpr size_t bytes_per_part = 128;
  size_t bytes = count_vertices(regions()) * sizeof(Vertex) +
                 held_.regions.capacity() * sizeof(Region) +
                 held_.boxes.capacity() * (sizeof(Rect) + sizeof(uint32_t)) +
                 held_.placed_polygons.capacity() * sizeof(PlacedPolygon);
  for (const Region& region : regions()) {
    bytes += region.name.size();
    for (const Polygon& polygon : region.polygons)
      bytes += polygon.size() * memory_bytes_of_ring(0);
  }
  for (const SkippedRegion& each : skipped()) bytes += each.flaw.size() + bytes_per_part;
  return bytes;
}

// With the flag 2 the turn is a double, and with 3 the number of turns follows it. Earlier releases
// also stored 1, with a whole number.
void write_disc(Writer& out, const std::optional<Disc>& disc) {
  if (!disc) return out.number(0);
  const int flag = disc->turns != 1 ? 3 : 2;
  out.number(flag);
  for (const double each : {disc->centre.x, disc->centre.y, disc->radius_m}) out.fixed(each);
  const Rect& box = disc->box;
  for (const int64_t each : {box.col, box.row, box.cols, box.rows}) out.signed_number(each);
  out.fixed(disc->turn);
  if (flag == 3) out.number(disc->turns);
}

std::optional<Disc> read_disc(Reader& in) {
  const uint64_t flag = in.number_up_to(3);
  if (flag == 0) return std::nullopt;
  const Disc disc{{in.fixed<double>(), in.fixed<double>()},
                  in.fixed<double>(),
                  {in.signed_number(), in.signed_number(), in.signed_number(), in.signed_number()},
                  flag == 1 ? static_cast<double>(in.signed_number()) : in.fixed<double>(),
                  flag == 3 ? static_cast<int64_t>(in.number_up_to(max_regions)) : 1};
  const auto is_near = [](int64_t cells) { return is_in_reach({static_cast<double>(cells), 0}); };
  const Rect& box = disc.box;
  const bool is_sound =
      is_in_reach(disc.centre) && disc.radius_m > 0 &&
      is_in_reach({disc.turn * static_cast<double>(disc.turns), 0}) &&
      std::ranges::all_of(std::array{box.col, box.row, box.cols, box.rows}, is_near);
  return in.require(is_sound) ? disc : Disc();
}

std::string encode(const RegionSet& set) {
  const auto groups = groups_of(set.regions());
  std::vector<std::string> encoded(groups.size());
  in_parallel(threads_for_vertices(count_vertices(set.regions())), groups.size(), [&](auto next) {
    while (const auto i = next()) encoded[*i] = encode_group(groups[*i]);
  });
  size_t bytes = set_tag.size() + sizeof(uint64_t);
  for (const std::string& group : encoded) bytes += group.size();
  Writer out;
  out.reserve(bytes);
  out.raw(set_tag);
  for (std::string& group : encoded) out.raw(std::exchange(group, {}));
  if (!set.skipped().empty()) out.number(0);  // No group is empty.
  for (const SkippedRegion& each : set.skipped()) {
    out.text(each.name);
    out.text(each.flaw);
  }
  return seal_in_place(out.take());
}

Result<RegionSet> decode_region_set(std::string_view sealed, const Rect& window,
                                    const Reserve& reserve) {
  TRY_ASSIGN(const std::string_view body, unseal(set_tag, sealed));
  Reader in(body);
  std::vector<Region> regions;
  uint64_t held_bytes = 0;
  Result<> reserved;
  const auto may_hold = [&](uint64_t bytes) {
    reserved = reserve(held_bytes += bytes);
    return reserved.has_value();
  };
  while (!in.at_end() && in.rest().front() != 0) read_group(in, PolygonReader(may_hold), regions);
  TRY(reserved);
  if (!in.at_end()) in.number();
  std::vector<SkippedRegion> skipped;
  while (!in.at_end() && in.require(skipped.size() < max_regions)) {
    skipped.push_back({std::string(in.text()), std::string(in.text())});
  }
  in.require(!regions.empty());
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed set of regions");
  RegionSet set(std::move(regions), window);
  set.set_skipped(std::move(skipped));
  return set;
}

}  // namespace patchcensus
