#include "raster/vrt/vrt_xml.h"

#include "base/text.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

// Where the file's name starts in the name of a subdataset, such as NETCDF:"cover.nc":class.
size_t start_of_file_name(std::string_view name) {
  for (const std::string_view prefix : {"NETCDF:\"", "NETCDF:", "HDF5:\"", "HDF5:"}) {
    if (name.starts_with(prefix)) return prefix.size();
  }
  return 0;
}

}  // namespace

// A band's "vrt_sources" metadata would give its sources alone, but in GDAL 3.6 asking for it
// aborts the process if the VRT was made in memory, as one named vrt://map.tif is.
Xml xml_of(GDALDatasetH dataset) {
  CSLConstList text =
      driver_of(dataset) == "VRT" ? GDAL(GDALGetMetadata)(dataset, "xml:VRT") : nullptr;
  return Xml(text == nullptr ? nullptr : GDAL(CPLParseXMLString)(*text));
}

std::vector<const CPLXMLNode*> children_of(const CPLXMLNode* node) {
  std::vector<const CPLXMLNode*> children;
  for (node = node != nullptr ? node->psChild : nullptr; node != nullptr; node = node->psNext) {
    if (node->eType == CXT_Element || node->eType == CXT_Attribute) children.push_back(node);
  }
  return children;
}

const CPLXMLNode* child_of(const CPLXMLNode* node, std::string_view name) {
  for (const CPLXMLNode* child : children_of(node)) {
    if (child->pszValue == name) return child;
  }
  return nullptr;
}

std::string_view text_at(const CPLXMLNode* node, const char* key) {
  return GDAL(CPLGetXMLValue)(node, key, "");
}

// GDAL resolves relative names from the VRT file itself, not from a symbolic link to it.
fs::path folder_of(GDALDatasetH vrt) {
  const std::string_view name = GDAL(GDALGetDescription)(vrt);
  if (name.starts_with("<") || in_lower_case(std::string(name)).starts_with("vrt://"))
    return {};  // It exists only in memory.
  std::error_code error;
  return (fs::is_symlink(name, error) ? fs::canonical(name, error) : fs::path(name)).parent_path();
}

std::string source_path(const CPLXMLNode* element, const fs::path& folder) {
  std::string name(text_at(element, ""));
  if (text_at(element, "relativeToVRT") != "1") return name;
  const size_t start = start_of_file_name(name);
  return name.substr(0, start) + (folder / name.substr(start)).string();
}

Dataset open_edited(GDALDatasetH vrt, const Xml& xml) {
  char* const text = GDAL(CPLSerializeXMLTree)(xml.get());
  const std::string root = "ROOT_PATH=" + folder_of(vrt).string();
  const char* const how[] = {root.c_str(), nullptr};
  Dataset edited(GDAL(GDALOpenEx)(text, GDAL_OF_RASTER, nullptr, how, nullptr));
  GDAL(VSIFree)(text);
  return edited;
}

}  // namespace patchcensus
