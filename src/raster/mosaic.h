// The pieces of a VRT mosaic, and so its gaps.
//
// GDAL reads a gap as the no-data value or, if there is none, as zeros that look like a class.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "grid/rect.h"
#include "raster/gdal.h"

namespace patchcensus {

// Of VRTs within VRTs, so that one that names itself comes to an end.
inline constexpr int deepest_nesting = 4;

struct MosaicPiece {
  Rect rect;  // Where it lies in the mosaic.
  std::string path;
  int band = 1;

  // Whether the mosaic shows the piece's values unchanged, cell for cell. If so, adding these
  // shifts to a place in the mosaic gives the place in the piece.
  bool verbatim = false;
  int64_t col_shift = 0;
  int64_t row_shift = 0;

  // If it is verbatim, hides all beneath it and is a mosaic itself: its pieces, in its own cells.
  std::vector<MosaicPiece> inner;
};

// What a rectangle of a mosaic is made of.
struct MosaicView {
  Rect rect;
  std::vector<const MosaicPiece*> pieces;
  std::vector<Rect> gaps;  // They do not overlap.
};

// Nothing unless `band` belongs to a VRT that is put together from pieces. Opens only those
// that are VRTs too.
[[nodiscard]] std::optional<std::vector<MosaicPiece>> read_mosaic(GDALRasterBandH band);

[[nodiscard]] MosaicView view_of(const Rect& rect, const std::vector<MosaicPiece>& pieces);

}  // namespace patchcensus
