// Regions as a census sees them: in one map's cell coordinates, where x counts columns and y rows,
// and the centre of the first cell is 0.5, 0.5. From here on nothing needs GDAL.
#pragma once

#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/reserve.h"
#include "grid/map_info.h"
#include "regions/layer.h"

namespace patchcensus {

// One polygon that may hold cells of the landscape.
struct PlacedPolygon {
  Rect box;  // It holds none outside this.
  uint32_t region = 0;
  std::optional<uint32_t>
      polygon;  // A disc has none. Nor has a grid's square, which fills its box.
};

// All of a job's regions, or the subset of them that one task needs (see region_subset.h). A region
// has the same number and the same box in both.
class RegionSet {
 public:
  struct Contents {
    size_t size = 0;  // Of the whole set, as are the bounds.
    Rect bounds;
    std::vector<uint32_t> numbers;  // Ascending. These three have an entry for each region held.
    std::vector<Region> regions;
    std::vector<Rect> boxes;
    std::vector<PlacedPolygon> placed_polygons;
    std::vector<SkippedRegion> skipped;  // A subset has none.
  };

  explicit RegionSet(Contents contents) : held_(std::move(contents)) {}

  // `regions` are in cell coordinates. What lies outside `window` does not count.
  RegionSet(std::vector<Region> regions, const Rect& window);

  // From the map's own coordinates, by the very arithmetic that GDAL's rasterizer uses.
  // A disc of thousands of kilometres takes milliseconds of the processor, hence the limit.
  [[nodiscard]] static Result<RegionSet> place(std::vector<Region> regions, const MapInfo& map,
                                               const Rect& window,
                                               double seconds_for_discs = HUGE_VAL);

  // Squares from the window's corner, row by row, named r0c0, r0c1 and so on. They have no
  // polygons, so they are neither stored nor sent.
  [[nodiscard]] static RegionSet grid(int64_t side_cells, const Rect& window);

  // The subset of those squares that meet `part`, between any lines round it.
  [[nodiscard]] static RegionSet grid(std::span<const int64_t> cols, std::span<const int64_t> rows,
                                      const Rect& part);

  // Of the whole set, even in a subset.
  [[nodiscard]] size_t size() const { return held_.size; }

  // Those that --invalid skip has left out. They have no numbers.
  [[nodiscard]] const std::vector<SkippedRegion>& skipped() const { return held_.skipped; }
  void set_skipped(std::vector<SkippedRegion> skipped) { held_.skipped = std::move(skipped); }

  [[nodiscard]] bool holds(size_t region) const;
  [[nodiscard]] const std::vector<Region>& regions() const { return held_.regions; }

  // These four require that the region is held. Its box lies around its placed polygons in the
  // whole set, and is empty if it has none.
  [[nodiscard]] const std::string& name_of(size_t region) const {
    return held_.regions[position_of(region)].name;
  }
  [[nodiscard]] const Rect& box_of(size_t region) const { return held_.boxes[position_of(region)]; }
  [[nodiscard]] const Polygon& polygon_of(const PlacedPolygon& placed_polygon) const {
    return held_.regions[position_of(placed_polygon.region)]
        .polygons[placed_polygon.polygon.value()];
  }

  [[nodiscard]] const std::optional<Disc>& disc_of(size_t region) const {
    return held_.regions[position_of(region)].disc;
  }

  // Ordered by region.
  [[nodiscard]] const std::vector<PlacedPolygon>& placed_polygons() const {
    return held_.placed_polygons;
  }

  // Those of `placed_polygons` on which a census of `rect` depends, if it reads the cells of
  // `near`.
  [[nodiscard]] std::vector<PlacedPolygon> placed_polygons_for(
      const Rect& rect, const Rect& near, std::span<const PlacedPolygon> placed_polygons) const;

  // Around all placed polygons of the whole set; never empty, so that there is always something to
  // summarize.
  [[nodiscard]] const Rect& bounds() const { return held_.bounds; }

  // The cells in the boxes of all placed polygons, which is what the work follows.
  [[nodiscard]] double covered_cells() const;

  [[nodiscard]] size_t memory_bytes() const;  // Roughly.

 private:
  [[nodiscard]] size_t position_of(size_t region) const;

  Contents held_;
};

void write_disc(Writer& out, const std::optional<Disc>& disc);
[[nodiscard]] std::optional<Disc> read_disc(Reader& in);

// A whole set as a sealed object. docs/internals/formats.md gives the layout.
[[nodiscard]] std::string encode(const RegionSet& set);

// If it is damaged, the error's message is a phrase that can follow the object's name. `reserve` is
// asked for the memory of the polygons, as memory_bytes_of counts it.
[[nodiscard]] Result<RegionSet> decode_region_set(std::string_view sealed, const Rect& window,
                                                  const Reserve& reserve = reserve_nothing);

}  // namespace patchcensus
