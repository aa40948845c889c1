// The slow, obvious twin of regions/mask.h: a map as one region sees it, by GDAL's own rasterizer.
#pragma once

#include "grid/reclass.h"
#include "grid/source.h"
#include "raster/vector/region_geometry.h"
#include "regions/discs.h"

namespace patchcensus {

// For one thread, which reads from north to south.
class BurnedSource final : public CellSource {
 public:
  // `reclass` is the one that the reader will apply. Values that it joins may be read as one of
  // them. Requires: GDAL is loaded, `region` is in the map's coordinates, and `source` outlives
  // this.
  BurnedSource(const CellSource& source, const Region& region, Reclass reclass);

  // Around the region, with a cell to spare, and within the map.
  [[nodiscard]] const Rect& box() const { return box_; }

  // Of the cells read so far, those that lie in the region.
  [[nodiscard]] uint64_t cells_inside() const { return cells_inside_; }

  [[nodiscard]] const MapInfo& info() const override { return source_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return source_.chunk_shape(); }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override;

 private:
  [[nodiscard]] Result<> burn_from(int64_t row, int64_t least_rows) const;

  const CellSource& source_;
  Reclass reclass_;
  std::optional<Disc> disc_;  // Placed. If there is one, each cell is tested against that instead.
  Ruler ruler_;
  Geometry geometry_;
  Geotransform to_cells_{};
  Rect box_;
  mutable uint64_t cells_inside_ = 0;
  mutable Cells inside_;  // 1 or 0, for some rows from the map's western edge on.
};

}  // namespace patchcensus
