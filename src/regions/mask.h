// Which cells of a rectangle lie in a region: those whose centres do, by GDAL's rule.
//
//       +---+---+---+---+       Each row's centre line crosses the edges of a polygon, and the
//       | . | ./| # |\. |       cells between the first and second crossing, the third and fourth,
//     --|-.-|/#-|-#-|-#\|--     and so on, are inside. A centre that lies exactly on an edge
//       +---+---+---+---+       belongs to the polygon west of it, and on a level edge to both.
//
// A crossing is computed from the edge's ends and the row alone, in the whole map's coordinates.
// So no cell's fate depends on the rectangle in which it is asked about.
#pragma once

#include "grid/row_span.h"
#include "grid/ruler.h"
#include "regions/region_set.h"

namespace patchcensus {

class Mask {
 public:
  // Of all that the placed polygons cover. Time follows their vertices and the rows, not the cells.
  // Discs need the map's ruler. Without one, they fill their boxes.
  Mask(const RegionSet& set, std::span<const PlacedPolygon> placed_polygons, const Rect& rect,
       const Ruler* ruler = nullptr);

  [[nodiscard]] const Rect& rect() const { return rect_; }

  // Of these rows of the mask, in row-major order. No two of them touch.
  [[nodiscard]] std::span<const RowSpan> spans_of_rows(int64_t row, int64_t end_row) const;

  // These require that `part` lies within the mask's rectangle.
  [[nodiscard]] Coverage coverage_of(const Rect& part) const;
  [[nodiscard]] uint64_t cells_in(const Rect& part) const;
  // The first column of those cells, and the one after their last. Requires: there are some.
  [[nodiscard]] std::pair<int64_t, int64_t> columns_in(const Rect& part) const;

 private:
  Rect rect_;
  std::vector<RowSpan> spans_;
};

}  // namespace patchcensus
