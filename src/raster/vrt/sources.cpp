#include "raster/vrt/sources.h"

#include "raster/band_choice.h"
#include "raster/crs/georeference.h"
#include "raster/files/locations.h"
#include "raster/open_dataset.h"
#include "raster/vrt/mosaic.h"
#include "raster/whole_file.h"

namespace patchcensus {
namespace {

bool is_geotiff(const std::string& path) {
  if (const auto start = start_of_local_file(path)) {
    using namespace std::string_view_literals;
    return std::set{"II*\0"sv, "MM\0*"sv, "II+\0"sv, "MM\0+"sv}.contains(start->substr(0, 4));
  }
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

// One sentence for each kind of doubt, about the first source that raises it.
struct Doubts {
  std::string of_place;
  std::string of_values;
};

Result<> check_source(GDALDatasetH source, const std::string& path, Doubts& doubts) {
  TRY(check_file_is_whole(source));
  TRY_ASSIGN(const GdalsPlacement placement, judge_gdals_placement(source));
  if (placement == GdalsPlacement::wrong) {
    return fail(Problem::bad_input,
                "GDAL puts the cells of a VRT elsewhere than the coordinates in {} say; name that "
                "file in place of the VRT, or export it as a GeoTIFF with rioxarray.",
                path);
  }
  if (placement != GdalsPlacement::right && doubts.of_place.empty()) {
    doubts.of_place = fmt::format(
        "{} has no coordinates that GDAL understands, so nothing confirms its cell size or which "
        "way is up in the VRT; check both in a viewer.",
        path);
  }
  if (stand_in_for_invalid(GDAL(GDALGetRasterBand)(source, 1)) && doubts.of_values.empty()) {
    doubts.of_values = fmt::format(
        "{} has a valid range but no _FillValue, so in a VRT the cells outside that range count as "
        "class 0; name that file in place of the VRT.",
        path);
  }
  return {};
}

Result<> check_beneath(GDALDatasetH dataset, int depth, Doubts& doubts) {
  const Xml vrt = xml_of(dataset);
  if (!vrt || depth > deepest_nesting) return {};
  for (const std::string& path : sources_but_geotiffs(dataset, vrt)) {
    const auto source = open_dataset(path);
    if (!source || GDAL(GDALGetRasterCount)(source->get()) == 0) continue;  // Reading will say why.
    TRY(check_source(source->get(), path, doubts));
    TRY(check_beneath(source->get(), depth + 1, doubts));
  }
  return {};
}

}  // namespace

std::set<std::string> sources_but_geotiffs(GDALDatasetH dataset, const Xml& vrt) {
  std::set<std::string> paths;
  collect(vrt.get(), folder_of(dataset), paths);
  std::erase_if(paths, [](const auto& path) { return !is_in_archive(path) && is_geotiff(path); });
  return paths;
}

Result<> check_sources(GDALDatasetH dataset, std::vector<std::string>& warnings) {
  Doubts doubts;
  TRY(check_beneath(dataset, 0, doubts));
  for (const std::string& doubt : {doubts.of_place, doubts.of_values}) {
    if (!doubt.empty()) warnings.push_back(doubt);
  }
  return {};
}

}  // namespace patchcensus
