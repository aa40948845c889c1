#include "raster/tiles/listing_pages.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "raster/files/source_file.h"

namespace patchcensus {
namespace {

// A request for a page has `query`, and the answer has `mark`. They are tried in this order.
struct Protocol {
  const char* query;
  const char* mark;
};

constexpr std::array protocols{
    Protocol{"comp=list", "<EnumerationResults"},   // Azure's blobs.
    Protocol{"resource=filesystem", "\"paths\""},   // Azure's data lakes.
    Protocol{"op=LISTSTATUS", "\"FileStatuses\""},  // WebHDFS.
    Protocol{"max-keys=", "<ListBucketResult"},     // S3 and its kin.
    Protocol{"limit=", "["},                        // Swift.
};

const Protocol* protocol_of(const std::string& target) {
  const auto* found = std::ranges::find_if(protocols, [&](const Protocol& each) {
    const std::string query = each.query;
    return target.find("?" + query) != target.npos || target.find("&" + query) != target.npos;
  });
  return found == protocols.end() ? nullptr : found;
}

// Without the lines that give the lengths of chunks, which may stand in the middle of a word.
std::string document_in(const std::string& body) {
  std::string text;
  for (size_t start = 0; start < body.size();) {
    std::string_view line = std::string_view(body).substr(start, body.find('\r', start) - start);
    start += line.size() + 1;
    if (line.starts_with('\n')) line.remove_prefix(1);
    if (line.find_first_not_of("0123456789abcdefABCDEF") != line.npos) text += line;
  }
  return text;
}

bool may_pass(int status) {
  return status == 0 ||
         (status >= 400 && web_error(status).value().problem == Problem::unavailable);
}

bool promises_more(const HttpExchange& page, const std::string& document) {
  const auto has = [&](const char* words) { return document.find(words) != document.npos; };
  if (has("<IsTruncated>")) return has("<IsTruncated>true");
  return (has("<NextMarker>") && !has("<NextMarker></")) ||
         !page.header("x-ms-continuation").empty();
}

}  // namespace

bool has_all_pages(const std::vector<HttpExchange>& exchanges) {
  // GDAL may ask again, in another region or with new credentials. Then the later answer counts.
  std::map<std::string_view, bool> has_come;
  bool is_open = false;
  for (const HttpExchange& each : exchanges) {
    const Protocol* protocol = protocol_of(each.target);
    if (protocol == nullptr) {
      // This may be a web server's own index of a folder.
      if (each.target.ends_with('/')) has_come[each.target] = !may_pass(each.status);
      continue;
    }
    is_open = each.status / 100 == 3;
    if (is_open) continue;
    const std::string document = document_in(each.body);
    const bool is_page = each.status == 200 && document.find(protocol->mark) != document.npos &&
                         strcasestr(document.c_str(), "<html") == nullptr;
    const bool is_empty = each.status == 204;
    has_come[each.target] = is_page || is_empty;
    is_open = promises_more(each, document);
  }
  return !is_open && std::ranges::all_of(has_come, [](const auto& page) { return page.second; });
}

}  // namespace patchcensus
