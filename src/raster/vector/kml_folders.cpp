#include "raster/vector/kml_folders.h"

#include <algorithm>

#include "base/text.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

using Nodes = std::vector<const CPLXMLNode*>;

// The elements of that kind among `first`, its siblings and all that they hold, in order.
void find_all(const CPLXMLNode* first, std::string_view kind, Nodes& found) {
  for (const CPLXMLNode* node = first; node != nullptr; node = node->psNext) {
    if (node->eType != CXT_Element) continue;
    if (node->pszValue == kind) found.push_back(node);
    find_all(node->psChild, kind, found);
  }
}

Nodes all_in(const CPLXMLNode* first, std::initializer_list<std::string_view> kinds) {
  Nodes found;
  for (const std::string_view kind : kinds) find_all(first, kind, found);
  return found;
}

std::string text_of_all(const Nodes& nodes) {
  std::string all;
  for (const CPLXMLNode* node : nodes) {
    CPLXMLNode alone = *node;
    alone.psNext = nullptr;
    char* text = GDAL(CPLSerializeXMLTree)(&alone);
    all += text;
    GDAL(VSIFree)(text);
  }
  return all;
}

}  // namespace

std::optional<std::string> kml_of_folder(const std::string& kml, const std::string& folder) {
  const Xml xml(GDAL(CPLParseXMLString)(kml.c_str()));
  if (!xml) return std::nullopt;
  GDAL(CPLStripXMLNamespace)(xml.get(), nullptr, /*bRecurse=*/TRUE);
  const CPLXMLNode* members = xml.get();
  if (folder != every_folder) {
    const Nodes folders = all_in(xml.get(), {"Folder", "Document"});
    const auto named = std::ranges::find(
        folders, folder, [](const CPLXMLNode* node) { return trimmed(text_at(node, "name")); });
    if (named == folders.end()) return std::nullopt;
    members = (*named)->psChild;
    if (all_in(members, {"Folder", "Document"}).empty()) return std::nullopt;
  }
  const bool is_declared = xml->eType == CXT_Element && *xml->pszValue == '?';  // With an encoding.
  return fmt::format(
      R"({}<kml xmlns="http://www.opengis.net/kml/2.2"><Document>{}{}</Document></kml>)",
      is_declared ? text_of_all({xml.get()}) : "", text_of_all(all_in(xml.get(), {"Schema"})),
      text_of_all(all_in(members, {"Placemark"})));
}

}  // namespace patchcensus
