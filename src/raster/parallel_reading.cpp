#include "raster/parallel_reading.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "raster/open_dataset.h"
#include "raster/vrt/mosaic.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

using Names = std::set<std::string_view>;

// Each dataset of these drivers has its own file handle and its own decoder.
bool is_safe_driver(std::string_view name) {
  return Names{"GTiff", "HFA", "ENVI", "EHdr"}.contains(name);
}

// These bands and datasets do nothing but read their sources and compute.
bool is_safe_subclass(std::string_view name) {
  return Names{"", "VRTSourcedRasterBand", "VRTWarpedDataset", "VRTWarpedRasterBand"}.contains(
      name);
}

// The other transformers of a warp open files of their own, such as arrays of coordinates.
bool is_safe_transformer(std::string_view name) {
  return Names{"Transformer",           "BaseTransformer",      "ApproxTransformer",
               "GenImgProjTransformer", "ReprojectTransformer", "ReprojectionTransformer"}
      .contains(name);
}

// Adds the rasters that an element refers to. False if the element itself is not known to be safe.
bool collect_sources(const CPLXMLNode* node, const std::filesystem::path& folder,
                     std::set<std::string>& paths) {
  const std::string_view name = node->pszValue;
  if (!is_safe_subclass(text_at(node, "subClass"))) return false;
  if (name.ends_with("Transformer") && !is_safe_transformer(name)) return false;
  if (name == "SourceFilename" || name == "SourceDataset") paths.insert(source_path(node, folder));
  return std::ranges::all_of(children_of(node), [&](const CPLXMLNode* child) {
    return collect_sources(child, folder, paths);
  });
}

// A mosaic may have thousands of members, so we do not open them. A local file is recognised by its
// first bytes, and a file on a server or in an archive by its name.
bool is_geotiff(const std::string& path) {
  if (const auto start = start_of_local_file(path)) {
    using namespace std::string_view_literals;
    return Names{"II*\0"sv, "MM\0*"sv, "II+\0"sv, "MM\0+"sv}.contains(start->substr(0, 4));
  }
  const std::filesystem::path name = path.substr(0, path.find('?'));
  return Names{".tif", ".tiff", ".TIF", ".TIFF"}.contains(name.extension().native());
}

bool is_safe(GDALDatasetH dataset, int depth) {
  const Xml vrt = xml_of(dataset);
  if (!vrt) return is_safe_driver(driver_of(dataset));
  std::set<std::string> paths;
  if (depth > deepest_nesting || !collect_sources(vrt.get(), folder_of(dataset), paths))
    return false;
  return std::ranges::all_of(paths, [&](const std::string& path) {
    if (is_geotiff(path)) return true;
    const auto source = open_dataset(path);
    return source && is_safe(source->get(), depth + 1);
  });
}

}  // namespace

bool allows_parallel_reading(GDALDatasetH dataset) {
  return is_safe(dataset, 0);
}

}  // namespace patchcensus
