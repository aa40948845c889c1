#include "raster/parallel_reading.h"

#include <algorithm>
#include <set>

#include "raster/open_dataset.h"
#include "raster/vrt/sources.h"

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

bool is_safe_element(const CPLXMLNode* node) {
  const std::string_view name = node->pszValue;
  if (!is_safe_subclass(text_at(node, "subClass"))) return false;
  if (name.ends_with("Transformer") && !is_safe_transformer(name)) return false;
  return std::ranges::all_of(children_of(node), is_safe_element);
}

bool is_safe(GDALDatasetH dataset, int depth) {
  const Xml vrt = xml_of(dataset);
  if (!vrt) return is_safe_driver(driver_of(dataset));
  if (depth > deepest_nesting || !is_safe_element(vrt.get())) return false;
  return std::ranges::all_of(sources_but_geotiffs(dataset, vrt), [&](const std::string& path) {
    const auto source = open_dataset(path);
    return source && is_safe(source->get(), depth + 1);
  });
}

}  // namespace

bool allows_parallel_reading(GDALDatasetH dataset) {
  return is_safe(dataset, 0);
}

}  // namespace patchcensus
