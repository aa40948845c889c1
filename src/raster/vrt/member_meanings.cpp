#include "raster/vrt/member_meanings.h"

#include "grid/class_names.h"
#include "raster/band_choice.h"
#include "raster/files/snapshot.h"
#include "raster/legend.h"
#include "raster/vrt/other_mosaics.h"

namespace patchcensus {

const std::set<std::string>& MemberMeanings::lists_of(const std::string& path) {
  return lists_.try_emplace(path, std::set{std::string()}).first->second;
}

Result<> MemberMeanings::check_scale(const std::string& path, std::string scale) {
  if (scale.empty()) scale = "no scale";
  for (const std::string& list : lists_of(path)) {
    const std::string& first = scales_.try_emplace(list, scale).first->second;
    if (scale == first) continue;
    return fail(Problem::bad_input,
                "The tile {} has {}, and another has {}; copy the real values of each with "
                "gdal_translate -unscale -ot Float32, and join those.",
                shown_name_of(path), scale, first);
  }
  return {};
}

Result<> MemberMeanings::pass_on_scale(GDALRasterBandH vrt, const std::string& path,
                                       const std::vector<VrtMember>& members) {
  std::string scale = members.size() == 1 ? describe_scale(vrt) : "";
  const std::lock_guard lock(mutex_);
  if (scale_by_vrt_.contains(path)) scale = scale_by_vrt_[path];
  std::set<std::string> lists = lists_of(path);
  if (members.size() == 1) {
    scale_by_vrt_[members[0].path] = scale;
  } else if (!scale.empty()) {
    TRY(check_scale(path, scale));
    lists = {path};
  }
  for (const VrtMember& member : members) lists_[member.path].insert(lists.begin(), lists.end());
  return {};
}

Result<> MemberMeanings::add(GDALRasterBandH tile, const std::string& path) {
  const std::string name = shown_name_of(path);
  const Legend legend = read_legend(tile);
  const std::string own = describe_scale(tile);
  const std::lock_guard lock(mutex_);
  TRY(check_scale(path, scale_by_vrt_.contains(path) ? scale_by_vrt_[path] : own));
  // A tile in conflict is not added, so that it fails again if it is tried again.
  const std::string conflict =
      conflict_of_tile(legend, legend_, Snapshot::current()->options().settled_names);
  if (!conflict.empty()) return tiles_conflict(fmt::format("{} ({})", conflict, name));
  add_legend_of_tile(legend, legend_);
  return {};
}

Legend MemberMeanings::names() {
  const std::lock_guard lock(mutex_);
  return legend_;
}

}  // namespace patchcensus
