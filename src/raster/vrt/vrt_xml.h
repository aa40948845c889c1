// The XML that describes a VRT, as GDAL holds it in memory.
#pragma once

#include <cpl_minixml.h>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "raster/gdal.h"

namespace patchcensus {

// Of VRTs within VRTs, so that one that names itself comes to an end.
inline constexpr int deepest_nesting = 4;

struct DestroyXml {
  void operator()(CPLXMLNode* node) const { GDAL(CPLDestroyXMLNode)(node); }
};
using Xml = std::unique_ptr<CPLXMLNode, DestroyXml>;

// The <VRTDataset> element. Null if the dataset is no VRT.
[[nodiscard]] Xml xml_of(GDALDatasetH dataset);

// Opens `xml`, which is an edited copy of that of `vrt`. Null if GDAL cannot.
[[nodiscard]] Dataset open_edited(GDALDatasetH vrt, const Xml& xml);

// Its attributes and elements, in order. `node` may be null.
[[nodiscard]] std::vector<const CPLXMLNode*> children_of(const CPLXMLNode* node);

// Null if there is none, or if `node` is null.
[[nodiscard]] const CPLXMLNode* child_of(const CPLXMLNode* node, std::string_view name);

// The text at `key`, which is a path such as "SrcRect.xOff". Empty if there is none.
[[nodiscard]] std::string_view text_at(const CPLXMLNode* node, const char* key);

// The folder from which the VRT's relative names are resolved.
[[nodiscard]] std::filesystem::path folder_of(GDALDatasetH vrt);

// The name by which to open the raster that an element such as <SourceFilename> refers to.
[[nodiscard]] std::string source_path(const CPLXMLNode* element,
                                      const std::filesystem::path& folder);

}  // namespace patchcensus
