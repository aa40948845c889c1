// Reads a mosaic straight from its pieces, wherever the VRT does no more than place them.
//
// For pieces with a no-data value, which is how gdalbuildvrt writes most, GDAL takes every cell
// through floating point, and that costs over ten times as much as decoding it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "raster/mosaic.h"
#include "raster/raster_file.h"

namespace patchcensus {

// Keeps the last few pieces open, and serves one thread at a time.
class PieceReader {
 public:
  // Like read_values(), but leaves the gaps unspecified. False if GDAL has to put `rect` together:
  // there pieces overlap, or are resampled, converted or otherwise changed.
  [[nodiscard]] Result<bool> read(const MosaicView& view, GDALDataType type, uint8_t* values);

  // Refuses a piece that lacks cells that the mosaic needs. A VRT does not say how large they are.
  [[nodiscard]] Result<> check_sizes(const MosaicView& view);

 private:
  struct OpenPiece {
    RasterFile file;
    Dataset dataset;
  };

  [[nodiscard]] Result<const OpenPiece*> open(const std::string& path);

  std::vector<OpenPiece> open_;
  std::set<const MosaicPiece*> checked_;
};

}  // namespace patchcensus
