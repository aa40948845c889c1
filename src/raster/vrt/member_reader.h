// Reads a mosaic straight from its members, wherever the VRT does no more than place them.
//
// For members with a no-data value, which is how gdalbuildvrt writes most, GDAL takes every cell
// through floating point, and that costs over ten times as much as decoding it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "raster/open_dataset.h"
#include "raster/read_checks.h"
#include "raster/vrt/mosaic.h"

namespace patchcensus {

// Keeps the last few members open, and serves one thread at a time.
class MemberReader {
 public:
  // Like read_values(), but leaves the gaps unspecified. False if GDAL has to put `rect` together:
  // there members overlap, or are resampled, converted or otherwise changed.
  [[nodiscard]] Result<bool> read(const MosaicView& view, GDALRasterBandH mosaic, uint8_t* values,
                                  const ReadChecks& checks);

  // Before a read. Pins each member's version, and refuses one that has been replaced by another
  // kind of file. With `sizes`, it also refuses one that lacks cells that the mosaic needs.
  [[nodiscard]] Result<> check(const MosaicView& view, bool sizes);

 private:
  struct OpenMember {
    std::string path;
    Dataset dataset;
  };

  [[nodiscard]] Result<const OpenMember*> open(const std::string& path);

  std::vector<OpenMember> open_;
  std::set<const MosaicMember*> checked_;
};

}  // namespace patchcensus
