#include "regions/region_warnings.h"

#include "base/some_of.h"
#include "regions/box.h"
#include "regions/mask.h"
#include "regions/off_the_map.h"

namespace patchcensus {
namespace {

// Looks for a cell in each polygon. Nearly always the middle row has one. Proving that a long
// sliver has none takes a scan of every row, so past a fixed amount of work it is taken to have
// one.
class CellFinder {
 public:
  CellFinder(const RegionSet& set, const MapInfo& map) : set_(set), ruler_(map, map.cell) {}

  bool has_a_cell(const PlacedPolygon& placed_polygon) {
    const Rect& box = placed_polygon.box;
    if (has_one_in(placed_polygon, box.row + box.rows / 2, 1)) return true;
    if (!placed_polygon.polygon) return disc_has_one_in(placed_polygon);
    const Polygon& polygon = set_.polygon_of(placed_polygon);
    if (clip(polygon, box_of(box)).empty()) return false;
    const auto vertices = static_cast<int64_t>(count_vertices(polygon));
    const int64_t step = std::clamp<int64_t>(crossings_at_once / vertices, 1, box.rows);
    for (int64_t row = box.row; row < box.end_row(); row += step) {
      crossings_left_ -= step * vertices;
      if (crossings_left_ < 0 || has_one_in(placed_polygon, row, step)) return true;
    }
    return false;
  }

 private:
  static constexpr int64_t crossings_at_once = 1 << 20;
  static constexpr int64_t crossings_like_a_row_of_a_disc = 32;

  [[nodiscard]] bool disc_has_one_in(const PlacedPolygon& placed_polygon) {
    const Rect& box = placed_polygon.box;
    const auto middle = static_cast<int64_t>(set_.disc_of(placed_polygon.region).value().centre.y);
    if (has_one_in(placed_polygon, std::clamp(middle, box.row, box.end_row() - 1), 1)) return true;
    crossings_left_ -= box.rows * crossings_like_a_row_of_a_disc;
    return crossings_left_ < 0 || has_one_in(placed_polygon, box.row, box.rows);
  }

  [[nodiscard]] bool has_one_in(const PlacedPolygon& placed_polygon, int64_t row,
                                int64_t rows) const {
    const Mask mask(set_, {&placed_polygon, 1},
                    {placed_polygon.box.col, row, placed_polygon.box.cols, rows}, &ruler_);
    return !mask.spans_of_rows(row, row + rows).empty();
  }

  const RegionSet& set_;
  Ruler ruler_;
  int64_t crossings_left_ = 1 << 27;
};

std::vector<bool> which_have_cells(const RegionSet& set, const MapInfo& map) {
  std::vector<bool> has_cells(set.size());
  CellFinder finder(set, map);
  for (const PlacedPolygon& placed_polygon : set.placed_polygons()) {
    if (!has_cells[placed_polygon.region])
      has_cells[placed_polygon.region] = finder.has_a_cell(placed_polygon);
  }
  return has_cells;
}

// If so, it is not the CRS that leaves the region empty.
bool lies_on_the_map(const Region& region, const MapInfo& map) {
  Box box;
  if (region.disc && region.disc->box.rows > 0) box = {region.disc->centre, region.disc->centre};
  for (const Polygon& polygon : region.polygons) box.add(box_around(polygon.front()));
  return box.meets(box_of(map.rect()));
}

}  // namespace

std::vector<std::string> warnings_about(const RegionSet& set, const MapInfo& map) {
  const std::vector<bool> has_cells = which_have_cells(set, map);
  std::vector<std::string> empty;
  std::vector<std::string> partly_off;
  std::vector<std::string> merged;
  for (size_t i = 0; i < set.size(); ++i) {
    const Region& region = set.regions()[i];
    if (!has_cells[i]) empty.push_back(fmt::format("'{}'", region.name));
    if (has_cells[i] && region.is_partly_off_the_map)
      partly_off.push_back(fmt::format("'{}'", region.name));
    if (region.is_merged) merged.push_back(fmt::format("'{}'", region.name));
  }
  std::vector<std::string> warnings;
  const auto is_on_the_map = [&](const Region& region) { return lies_on_the_map(region, map); };
  if (empty.size() == set.size() && std::ranges::all_of(set.regions(), is_on_the_map)) {
    warnings.emplace_back(
        "No region holds any cell's centre, so every result is empty; they lie on the map, so "
        "check "
        "that they or their radii are larger than a cell, and that any window includes them.");
  } else if (empty.size() == set.size()) {
    warnings.emplace_back(
        "No region holds any cell of the map or its window, so every result is empty; check that "
        "the regions and the map each have their true CRS, which a shapefile keeps in its .prj.");
  } else if (!empty.empty()) {
    warnings.push_back(fmt::format(
        "Of the {} regions, these lie outside the map or its window, or hold no cell's centre, so "
        "their results are empty: {}.",
        set.size(), some_of(empty)));
  }
  std::vector<std::string> skipped;
  for (const SkippedRegion& each : set.skipped()) skipped.push_back(fmt::format("'{}'", each.name));
  if (!skipped.empty()) {
    warnings.push_back(fmt::format(
        "These regions are not valid, and were left out: {}; the JSON has all under \"skipped\".",
        some_of(skipped)));
  }
  if (!partly_off.empty()) {
    warnings.push_back(
        fmt::format("Over {:.0f}% of each of these regions lies off the map, and only the rest is "
                    "measured: {}.",
                    100 * tolerated_share_off_the_map, some_of(partly_off)));
  }
  if (!merged.empty()) {
    warnings.push_back(fmt::format(
        "Features that share a name were merged into one region: {}; to keep them apart, choose a "
        "--region-field whose values are unique.",
        some_of(merged)));
  }
  return warnings;
}

}  // namespace patchcensus
