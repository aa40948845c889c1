// Buffers round points. A disc holds the cells whose centres lie within its radius on the ground.
//
// It is kept as a centre and a radius, and each row's span is worked out when a task needs it. As
// polygons that were true to a cell, 300,000 of them would take gigabytes.
#pragma once

#include "grid/row_span.h"
#include "grid/ruler.h"
#include "regions/layer.h"

namespace patchcensus {

struct Radius {
  std::string text;  // As the analyst wrote it.
  double metres = 0;
};

// A region for each point and radius, named like "plot 7 500m". Both are in the map's coordinates.
[[nodiscard]] Result<std::vector<Region>> discs_round(const std::vector<Region>& points,
                                                      const std::vector<Radius>& radii,
                                                      const MapInfo& map);

// Moves a disc from the map's coordinates to its cells, and gives it its box.
[[nodiscard]] Disc placed(Disc disc, const MapInfo& map, const Ruler& ruler);

// The rest require a placed disc. Where longitude repeats it also lies whole turns to either side,
// whether or not the map's edges meet.
[[nodiscard]] std::vector<Rect> boxes_of(const Disc& disc);

// Appends its spans within `rect`.
void add_spans_of(const Disc& disc, const Ruler& ruler, const Rect& rect,
                  std::vector<RowSpan>& spans);

// The slow, obvious twin of that.
[[nodiscard]] bool holds(const Disc& disc, const Ruler& ruler, int64_t col, int64_t row);

// Roughly, from some of its rows.
[[nodiscard]] double share_off_the_map(const Disc& disc, const MapInfo& map, const Ruler& ruler);

// For drawing only.
[[nodiscard]] Ring rough_outline_of(const Disc& disc, size_t corners);

}  // namespace patchcensus
