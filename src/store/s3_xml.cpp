#include "store/s3_xml.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "base/text.h"

namespace patchcensus {

namespace tree = boost::property_tree;

namespace {

// `tag` ends before the first '>'. That is its true end only if no value in quotes is still open.
bool is_whole_tag(std::string_view tag) {
  constexpr std::string_view blanks = " \t\r\n";
  const size_t name_end = tag.find_first_of(blanks);
  for (size_t at = tag.find_first_of("\"'"); at != tag.npos;
       at = tag.find_first_of("\"'", at + 1)) {
    if (at < name_end || tag[tag.find_last_not_of(blanks, at - 1)] != '=') return false;
    at = tag.find(tag[at], at + 1);
    if (at == tag.npos) return false;
  }
  return true;
}

// The parser recurses, and S3's own documents are four elements deep. Markup that this count could
// read otherwise than the parser does is refused too.
bool is_surely_shallow(std::string_view xml) {
  constexpr int deepest = 100;
  constexpr std::pair<std::string_view, std::string_view> without_elements[] = {
      {"<?", "?>"}, {"<!--", "-->"}, {"<![CDATA[", "]]>"}};
  int depth = 0;
  for (size_t at = xml.find('<'); at != xml.npos; at = xml.find('<', at)) {
    const auto* skipped = std::ranges::find_if(
        without_elements, [&](const auto& ends) { return xml.substr(at).starts_with(ends.first); });
    if (skipped != std::end(without_elements)) {
      at = xml.find(skipped->second, at + skipped->first.size());
      continue;
    }
    const std::string_view tag = xml.substr(at, xml.find('>', at) - at);
    if (!tag.ends_with('/')) depth = std::max(0, depth + (tag.starts_with("</") ? -1 : 1));
    if (depth > deepest || tag.starts_with("<!") || !is_whole_tag(tag)) return false;
    at += tag.size();
  }
  return true;
}

tree::ptree parse(const std::string& xml) {
  if (!is_surely_shallow(xml)) return {};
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

std::string xml_text(const std::string& xml, const std::string& path) try {
  return std::string(trimmed(parse(xml).get(path, "")));
} catch (const tree::ptree_error&) {
  return "";
}

std::string s3_error_code(const std::string& xml) {
  return xml_text(xml, "Error.Code");
}

std::string describe_refusal(const HttpResponse& response) {
  // The server may be a stranger's, and its words go into JSON and onto terminals.
  const auto part = [&](const std::string& name) {
    constexpr size_t most_bytes = 400;
    std::string text = xml_text(response.body, "Error." + name) +
                       xml_text(response.body, "ErrorResponse.Error." + name);
    std::erase_if(text, [](unsigned char letter) { return letter < ' ' || letter > '~'; });
    return text.substr(0, std::min(most_bytes, text.find_last_not_of('.') + 1));
  };
  std::string words = std::to_string(response.status);
  const std::string code = part("Code");
  if (!code.empty()) words += " " + code;
  const std::string message = code == "NoSuchKey" ? "" : part("Message");
  return message.empty() ? words : words + " (" + message + ")";
}

void hide_secret(std::string& text, std::string_view secret) {
  boost::replace_all(text, secret, "...");
}

}  // namespace patchcensus
