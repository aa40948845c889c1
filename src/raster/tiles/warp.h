// Paints one zone of resampled.h into cells of the new grid. It is for one thread.
#pragma once

#include "grid/source.h"
#include "regions/plane.h"

namespace patchcensus {

class Warp {
 public:
  // `way` leads from the map's CRS, as its `drawn`, to the zone's.
  Warp(const Geotransform& of_map, std::shared_ptr<const CellSource> zone, CrsPair way);

  // Leaves the cells beneath which the zone has no data. Requires: the palette of `cells` has
  // no-data at byte 0 and at every byte that is free.
  [[nodiscard]] Result<> paint(const Rect& part, Cells& cells) const;

 private:
  struct Lattice;
  struct Source;
  struct Pick {
    uint8_t* cell;
    Vertex place;
  };

  // From the map's cells to the zone's. A point that has no place there becomes NaN.
  void move(std::span<Vertex> points) const;
  [[nodiscard]] Lattice lattice_over(const Rect& part) const;
  [[nodiscard]] Rect cells_near(const Box& places, int64_t margin) const;
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells, Source& source) const;
  [[nodiscard]] Result<> paint_exactly(std::vector<Pick>& picks, const Source& source,
                                       Cells& cells) const;
  [[nodiscard]] Result<> read_for(std::span<const Pick> picks, Cells& cells) const;

  Geotransform of_map_;
  std::shared_ptr<const CellSource> zone_;
  CrsPair way_;
};

}  // namespace patchcensus
