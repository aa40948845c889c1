// The tiles of a VRT must mean the same by a stored value, as those of a folder must. So they may
// differ neither in the names of their classes, nor in their scale and offset.
#pragma once

#include <mutex>
#include <set>

#include "grid/map_info.h"
#include "raster/gdal.h"
#include "raster/vrt/vrt_band.h"

namespace patchcensus {

// Many threads may use it at once, each inside Snapshot::run.
class MemberMeanings {
 public:
  // Fails if the tile differs from one that was added before.
  [[nodiscard]] Result<> add(GDALRasterBandH tile, const std::string& path);

  // In the tiles that were added so far.
  [[nodiscard]] Legend names();

  // A VRT of one member overrules that member's scale. A list that gets its scale so counts as one
  // tile, whose members need only agree with each other. Call it from the outermost VRT inwards.
  [[nodiscard]] Result<> pass_on_scale(GDALRasterBandH vrt, const std::string& path,
                                       const std::vector<VrtMember>& members);

 private:
  [[nodiscard]] const std::set<std::string>& lists_of(const std::string& path);
  [[nodiscard]] Result<> check_scale(const std::string& path, std::string scale);

  std::mutex mutex_;
  Legend legend_;
  std::map<std::string, std::string> scales_;  // Of each list's first tile. The outermost is "".
  std::map<std::string, std::set<std::string>> lists_;  // In which a member is compared.
  std::map<std::string, std::string> scale_by_vrt_;     // By the member's path.
};

}  // namespace patchcensus
