// The tiles of a VRT must mean the same by a stored value, as those of a folder must. So they may
// differ neither in the names of their classes, nor in their scale and offset.
#pragma once

#include <mutex>

#include "grid/map_info.h"
#include "raster/gdal.h"

namespace patchcensus {

// Many threads may use it at once, each inside Snapshot::run.
class MemberMeanings {
 public:
  // Fails if the tile differs from one that was added before.
  [[nodiscard]] Result<> add(GDALRasterBandH tile, const std::string& name);

 private:
  std::mutex mutex_;
  Legend legend_;
  std::string scale_;  // Of the first tile.
};

}  // namespace patchcensus
