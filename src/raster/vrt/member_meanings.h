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
  [[nodiscard]] Result<> add(GDALRasterBandH tile, const std::string& path);

  // A VRT of one member overrules that member's scale. Call it from the outermost VRT inwards.
  void pass_on_scale(GDALRasterBandH vrt, const std::string& path, const std::string& member);

 private:
  std::mutex mutex_;
  Legend legend_;
  std::string scale_;                                // Of the first tile.
  std::map<std::string, std::string> scale_by_vrt_;  // By the member's path.
};

}  // namespace patchcensus
