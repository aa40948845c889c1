#include "raster/vrt/sources.h"

#include "base/text.h"
#include "raster/advice.h"
#include "raster/band_choice.h"
#include "raster/crs/georeference.h"
#include "raster/files/locations.h"
#include "raster/files/snapshot.h"
#include "raster/open_dataset.h"
#include "raster/vrt/member_values.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/whole_file.h"

namespace patchcensus {
namespace {

bool is_geotiff(const std::string& path) {
  if (const auto start = start_of_local_file(path)) return starts_as_tiff(*start);
  const std::filesystem::path name = path.substr(0, path.find('?'));
  return std::set<std::string_view>{".tif", ".tiff", ".TIF", ".TIFF"}.contains(
      name.extension().native());
}

void collect(const CPLXMLNode* node, const std::filesystem::path& folder,
             std::set<std::string>& paths) {
  const std::string_view name = node->pszValue;
  if (name == "SourceFilename" || name == "SourceDataset") paths.insert(source_path(node, folder));
  for (const CPLXMLNode* child : children_of(node)) collect(child, folder, paths);
}

// A source has, and a remark such as <DataSource>ESA</DataSource> has not.
bool has_elements(const CPLXMLNode* node) {
  for (const CPLXMLNode* child = node->psChild; child != nullptr; child = child->psNext) {
    if (child->eType == CXT_Element) return true;
  }
  return false;
}

// The names of the sources in `node` or after it, but for those that every GDAL knows.
void collect_newer_sources(const CPLXMLNode* node, std::set<std::string>& kinds) {
  static const std::set<std::string_view> old{"SimpleSource", "ComplexSource", "AveragedSource",
                                              "KernelFilteredSource"};
  for (; node != nullptr; node = node->psNext) {
    if (node->pszValue == std::string_view("VRTRasterBand")) {
      for (const CPLXMLNode* child : children_of(node)) {
        const std::string_view name = child->pszValue;
        if (name.ends_with("Source") && !old.contains(name) && has_elements(child))
          kinds.emplace(name);
      }
    }
    collect_newer_sources(node->psChild, kinds);
  }
}

// GDAL skips a kind of source that a later version brought, and shows no cells there.
Result<> check_gdal_knows_its_sources(GDALDatasetH dataset, const Xml& vrt) {
  const std::string name = text_of(GDAL(GDALGetDescription)(dataset));
  if (name.empty()) return {};
  const KeptErrorState state;
  const ErrorTrap ignored;
  if (constexpr std::string_view view = "vrt://"; in_lower_case(name).starts_with(view)) {
    // Such a view has copies of the sources that were loaded, so the VRT beneath it is no member.
    const auto beneath = open_dataset(name.substr(view.size(), name.find('?') - view.size()));
    const Xml its_own = beneath ? xml_of(beneath->get()) : Xml();
    return its_own ? check_gdal_knows_its_sources(beneath->get(), its_own) : Result<>();
  }
  const bool is_inline = name.starts_with('<');
  const Xml written(GDAL(CPLParseXMLString)((is_inline ? name : text_in(name)).c_str()));
  std::set<std::string> wanted;
  std::set<std::string> loaded;
  collect_newer_sources(written.get(), wanted);
  collect_newer_sources(vrt.get(), loaded);
  for (const std::string& kind : wanted) {
    if (loaded.contains(kind)) continue;
    return fail(Problem::bad_input,
                "This version of GDAL cannot read the {} in {}; use a newer one, or make one file "
                "of it with the GDAL that wrote it.",
                kind, is_inline ? "that VRT" : shown_name_of(name));
  }
  return {};
}

// `doubt` gets one sentence, about the first source whose place nothing confirms.
Result<> check_source(GDALDatasetH source, const std::string& path, std::string& doubt) {
  TRY(check_is_no_other_mosaic(source, path));
  TRY(check_file_is_whole(source));
  TRY_ASSIGN(const GdalsPlacement placement, judge_gdals_placement(source));
  if (placement == GdalsPlacement::wrong) {
    return fail(Problem::bad_input,
                "GDAL puts the cells of a VRT elsewhere than the coordinates in {} say; name that "
                "file in place of the VRT, or export it as a GeoTIFF with rioxarray.",
                path);
  }
  if (placement == GdalsPlacement::upside_down) {
    return fail(
        Problem::bad_input,
        "{0} has no coordinates, and GDAL turns it upside down in a VRT; name that file in "
        "place of the VRT, or copy its rows as they are with: gdal_translate {1} {2} fixed.tif",
        path, keep_netcdf_rows, shell_word(path));
  }
  if (placement != GdalsPlacement::right && doubt.empty()) {
    doubt = fmt::format(
        "{} has no coordinates that GDAL understands, so nothing confirms its cell size or which "
        "way is up in the VRT; check both in a viewer.",
        path);
  }
  return {};
}

class SourceChecker {
 public:
  SourceChecker(ReadChecks& checks, bool knows_zero) : checks_(checks), knows_zero_(knows_zero) {}

  // Of the files beneath any of the dataset's bands.
  [[nodiscard]] Result<> check_files(GDALDatasetH dataset, int depth) {
    const bool needs_every_chunk = !knows_zero_ && lacks_fill_value(dataset);
    if (needs_every_chunk) checks_.require_every_chunk();
    if (depth > 0 || driver_of(dataset) != "GTiff") {
      TRY(check_blocks_in_archive(dataset, needs_every_chunk));
    }
    const Xml vrt = xml_of(dataset);
    if (!vrt || depth > deepest_nesting) return {};
    TRY(check_gdal_knows_its_sources(dataset, vrt));
    for (const std::string& path : sources_but_geotiffs(dataset, vrt)) {
      opened_.insert(path);
      const auto source = open_dataset(path);
      // If it cannot be opened, reading will say why.
      if (!source || GDAL(GDALGetRasterCount)(source->get()) == 0) continue;
      TRY(check_source(source->get(), path, doubt));
      TRY(check_files(source->get(), depth + 1));
    }
    return {};
  }

  // Of what becomes of the band's members. Requires: check_files has passed.
  [[nodiscard]] Result<> check_members(GDALRasterBandH band, const MaybeMosaic& members,
                                       int depth) {
    if (depth > deepest_nesting) return {};
    if (const auto warp = members ? std::nullopt : read_warp(band)) {
      // GDAL has opened it with the warp. If it is a VRT, no later read would start its check.
      if (const auto source = open_dataset(warp->source.path)) {
        TRY(check_header(warp->source, source->get()));
      }
      return check_member(warp->source, /*is_in_view=*/false, depth);
    }
    if (!members) return {};
    for (const MosaicMember& member : *members) TRY(check_member(member, depth == 0, depth));
    return {};
  }

  std::string doubt;

 private:
  // We learn that a member is needed from the view that is read, or else from GDAL's reading of its
  // file. The second is sure only for a GeoTIFF that comes through our file system.
  [[nodiscard]] Result<> check_member(const MosaicMember& member, bool is_in_view, int depth) {
    const bool is_opened = opened_.contains(member.path);
    const bool can_wait = is_in_view || (!is_opened && gdal_path_of(member.path) == member.path);
    const auto check = [member, can_wait]() -> Result<> {
      pin_member(member.path);
      const auto dataset = open_dataset(member.path);
      if (!dataset) return can_wait ? fail(dataset.error()) : Result<>();  // It may not be needed.
      TRY(check_header(member, dataset->get()));
      return check_values(member, dataset->get());
    };
    if (can_wait) {
      checks_.put_off(member.path, check);
    } else {
      TRY(check());
    }
    const Dataset inner = is_opened ? open_if_vrt(member) : nullptr;
    if (!inner) return {};
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(inner.get(), member.band);
    return check_members(band, read_mosaic(band), depth + 1);
  }

  ReadChecks& checks_;
  bool knows_zero_;
  std::set<std::string> opened_;
};

}  // namespace

std::set<std::string> sources_but_geotiffs(GDALDatasetH dataset, const Xml& vrt) {
  std::set<std::string> paths;
  collect(vrt.get(), folder_of(dataset), paths);
  std::erase_if(paths, [](const auto& path) { return !is_in_archive(path) && is_geotiff(path); });
  return paths;
}

Result<> check_sources(GDALRasterBandH band, const MaybeMosaic& members, ReadChecks& checks,
                       std::vector<std::string>& warnings) {
  SourceChecker checker(checks,
                        Snapshot::current()->options().says_what_zero_is() || nodata_of(band) == 0);
  TRY(checker.check_files(GDAL(GDALGetBandDataset)(band), 0));
  TRY(checker.check_members(band, members, 0));
  if (!checker.doubt.empty()) warnings.push_back(checker.doubt);
  return {};
}

}  // namespace patchcensus
