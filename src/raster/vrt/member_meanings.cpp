#include "raster/vrt/member_meanings.h"

#include "grid/class_names.h"
#include "raster/band_choice.h"
#include "raster/files/snapshot.h"
#include "raster/legend.h"
#include "raster/vrt/other_mosaics.h"

namespace patchcensus {

void MemberMeanings::pass_on_scale(GDALRasterBandH vrt, const std::string& path,
                                   const std::string& member) {
  const std::string own = describe_scale(vrt);
  const std::lock_guard lock(mutex_);
  scale_by_vrt_[member] = scale_by_vrt_.contains(path) ? scale_by_vrt_[path] : own;
}

Result<> MemberMeanings::add(GDALRasterBandH tile, const std::string& path) {
  const std::string name = shown_name_of(path);
  const Legend legend = Snapshot::current()->options().has_legend ? Legend() : read_legend(tile);
  std::string scale = describe_scale(tile);
  const std::lock_guard lock(mutex_);
  if (scale_by_vrt_.contains(path)) scale = scale_by_vrt_[path];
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
