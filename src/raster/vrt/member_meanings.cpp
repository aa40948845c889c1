#include "raster/vrt/member_meanings.h"

#include "grid/class_names.h"
#include "raster/band_choice.h"
#include "raster/files/snapshot.h"
#include "raster/legend.h"

namespace patchcensus {

Result<> MemberMeanings::add(GDALRasterBandH tile, const std::string& name) {
  const Legend legend = Snapshot::current()->options().has_legend ? Legend() : read_legend(tile);
  std::string scale = describe_scale(tile);
  const std::lock_guard lock(mutex_);
  if (scale.empty()) scale = "no scale";
  if (scale_.empty()) scale_ = scale;
  if (scale != scale_) {
    return fail(Problem::bad_input,
                "The tile {} has {}, and another has {}; copy the real values of each with "
                "gdal_translate -unscale -ot Float32, and join those.",
                name, scale, scale_);
  }
  // A tile in conflict is not added, so that it fails again if it is tried again.
  if (const auto conflicts = conflicts_between(legend_, legend); !conflicts.empty()) {
    return tiles_conflict(fmt::format("{} ({})", conflicts.begin()->second, name));
  }
  std::ignore = add_legend_of_tile(legend, legend_);
  return {};
}

}  // namespace patchcensus
