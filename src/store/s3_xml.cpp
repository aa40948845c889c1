#include "store/s3_xml.h"

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

namespace patchcensus {

namespace tree = boost::property_tree;

namespace {

// The parser recurses, and S3's own documents are four elements deep.
bool is_nested_deeply(std::string_view xml) {
  constexpr int deepest = 100;
  int depth = 0;
  for (size_t at = xml.find('<'); at != xml.npos && depth <= deepest; at = xml.find('<', at + 1)) {
    const std::string_view tag = xml.substr(at, xml.find('>', at) - at);
    if (!tag.ends_with('/')) depth = std::max(0, depth + (tag.starts_with("</") ? -1 : 1));
  }
  return depth > deepest;
}

tree::ptree parse(const std::string& xml) {
  if (is_nested_deeply(xml)) return {};
  std::istringstream stream(xml);
  tree::ptree document;
  tree::read_xml(stream, document);
  return document;
}

}  // namespace

std::optional<S3Page> parse_s3_page(const std::string& xml) try {
  const tree::ptree document = parse(xml);
  const tree::ptree& listing = document.get_child("ListBucketResult");
  S3Page page;
  for (const auto& [name, item] : listing) {
    if (name == "Contents") {
      page.objects.push_back({item.get<std::string>("Key"), item.get<uint64_t>("Size"),
                              item.get("ETag", "") + " " + item.get("LastModified", "")});
    } else if (name == "CommonPrefixes") {
      page.prefixes.push_back(item.get<std::string>("Prefix"));
    }
  }
  if (listing.get<bool>("IsTruncated")) {
    page.next_token = listing.get<std::string>("NextContinuationToken");
    if (page.next_token.empty()) return std::nullopt;
  }
  return page;
} catch (const tree::ptree_error&) {
  return std::nullopt;
}

std::string s3_error_code(const std::string& xml) try {
  return parse(xml).get<std::string>("Error.Code");
} catch (const tree::ptree_error&) {
  return "";
}

}  // namespace patchcensus
