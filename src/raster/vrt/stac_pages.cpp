#include "raster/vrt/stac_pages.h"

#include <filesystem>
#include <set>

#include "base/text.h"
#include "net/url.h"
#include "raster/files/gdal_http.h"
#include "raster/files/locations.h"
#include "raster/files/snapshot.h"
#include "regions/json_syntax.h"

namespace patchcensus {
namespace {

std::string text_at_key(const Json& object, const char* key) {
  const auto found = object.find(key);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

// Null if there is none. Some servers also link to the next page as a web page.
Json next_link_of(const Json& page) {
  const auto links = page.find("links");
  if (links == page.end()) return nullptr;
  for (const Json& link : *links) {
    const std::string type = text_at_key(link, "type");
    if (text_at_key(link, "rel") == "next" && (type.empty() || type.find("json") != type.npos)) {
      return link;
    }
  }
  return nullptr;
}

bool has_items(const Json& page) {
  return page.contains("features") && page["features"].is_array();
}

// A link may give only what differs from the request before. `last` is null if that is not known.
Result<Json> whole_request_of(const Json& link, const Json& last) {
  const bool merges = link.contains("merge") && link["merge"] == true;
  if (merges && last.is_null()) {
    return fail(Problem::bad_input,
                "The link to the next page of STAC items, {}, adds to a search that the file does "
                "not hold; save all the items in one file.",
                text_at_key(link, "href"));
  }
  Json request{{"href", text_at_key(link, "href")},
               {"method", in_lower_case(text_at_key(link, "method")) == "post" ? "POST" : "GET"}};
  for (const char* part : {"body", "headers"}) {
    request[part] = merges ? last[part] : Json::object();
    if (link.contains(part) && link[part].is_object()) request[part].update(link[part]);
  }
  return request;
}

bool is_on_a_server(const std::string& page) {
  return page.starts_with("http://") || page.starts_with("https://");
}

Result<std::string> text_at_address(HttpRequest request, size_t most_bytes) {
  std::string text;
  const std::string name = request.url;
  if (!is_on_a_server(name)) {
    const File file = open_file(gdal_path_of(file_name_of(name, {})));
    if (!file)
      return fail(Problem::bad_input, "{} is missing or cannot be read; check that name.", name);
    for (std::string piece(1 << 16, '\0'); !piece.empty() && text.size() < most_bytes;
         text += piece)
      piece.resize(GDAL(VSIFReadL)(piece.data(), 1, piece.size(), file.get()));
    return text;
  }
  const auto fetch = [&]() -> Result<> {
    text.clear();
    request.on_body = [&](std::string_view piece) {
      return text.append(piece).size() < most_bytes;
    };
    const auto response = call_through_gdal(request);
    if (text.size() >= most_bytes) return {};
    if (!response) return fail(response.error());
    return response->status == 200 ? Result<>() : web_error(response->status);
  };
  const Result<> outcome = Snapshot::current()->patiently(fetch);
  if (outcome) return text;
  const bool may_pass = outcome.error().problem == Problem::unavailable;
  return fail(explain(without_secrets(name), {may_pass ? Problem::unavailable : Problem::bad_input,
                                              outcome.error().message}));
}

Result<Json> page_at(const Json& asked) {
  const std::string name = asked["href"];
  const std::string body = asked["body"].dump();
  HttpRequest request{.url = name};
  for (const auto& [key, value] : asked["headers"].items()) {
    for (const Json& each : value) {  // It may be a list.
      request.headers.push_back(key + ": " +
                                (each.is_string() ? each.get<std::string>() : each.dump()));
    }
  }
  if (asked["method"] == "POST") {
    request.method = "POST";
    request.body = body;
    request.headers.emplace_back("Content-Type: application/json");
  }
  const auto text = text_at_address(std::move(request), SIZE_MAX);
  if (!text && is_on_a_server(name)) return fail(text.error());
  Json page = parse_items(text.value_or(""));
  if (has_items(page)) return page;
  return fail(Problem::bad_input,
              "The next page of STAC items, {}, is missing or damaged; mend it or the link to it.",
              name);
}

// Whether there is one that `known` lacked. The rest of an item may vary, as a signed address does.
bool learn_items(const Json& items, std::set<size_t>& known) {
  const size_t before = known.size();
  for (const Json& item : items) {
    Json essence = Json::array();
    for (const char* key : {"id", "collection", "bbox", "geometry"}) {
      if (item.contains(key)) essence.push_back(item[key]);
    }
    known.insert(std::hash<std::string>()((item.contains("id") ? essence : item).dump()));
  }
  return known.size() > before;
}

// How many items the server says there are on all pages. Null if it does not say.
Json number_matched_in(const Json& page) {
  for (const char* place : {"/numberMatched", "/context/matched"}) {
    if (const Json::json_pointer at(place); page.contains(at)) return page[at];
  }
  return nullptr;
}

}  // namespace

Json parse_items(std::string_view text) {
  std::string strict;
  for (size_t at = 0; at < text.size();) {
    const std::string_view rest = text.substr(at);
    const auto is_next = [&](std::string_view word) { return rest.starts_with(word); };
    constexpr std::string_view no_numbers[] = {"NaN", "Infinity", "-Infinity"};
    if (const auto* word = std::ranges::find_if(no_numbers, is_next);
        word != std::end(no_numbers)) {
      strict += "null";
      at += word->size();
    } else {
      const std::string_view token = rest.substr(0, rest[0] == '"' ? nested_length(rest) : 1);
      strict += token;
      at += token.size();
    }
  }
  return Json::parse(strict, nullptr, /*allow_exceptions=*/false, /*ignore_comments=*/true);
}

Result<std::string> fetch_document(const std::string& address, size_t most_bytes) {
  return text_at_address({.url = address}, most_bytes);
}

std::string resolve_link(const std::string& link, const std::string& base) {
  namespace fs = std::filesystem;
  if (link.find("://") != link.npos || link.starts_with("/vsi")) return link;
  const size_t scheme = base.find("://");
  const std::string place = is_on_a_server(base) ? base.substr(0, base.find('?')) : base;
  if (link.starts_with('?')) return place + link;
  const size_t start =
      scheme == base.npos ? 0 : std::min(place.find('/', scheme + 3), place.size());
  std::error_code ignored;
  const fs::path own =
      scheme == base.npos ? fs::absolute(place, ignored) : fs::path("/") / place.substr(start);
  const size_t query = std::min(link.find('?'), link.size());
  return place.substr(0, start) +
         (own.parent_path() / link.substr(0, query)).lexically_normal().string() +
         link.substr(query);
}

Result<std::string> join_stac_pages(const std::string& path) {
  const std::string text = text_in(path);
  Json all = parse_items(text);
  if (all.is_discarded() && text.find(R"("next")") != text.npos) {
    return fail(Problem::bad_input,
                "{} is not valid JSON, so its link to further items cannot be followed; mend it.",
                without_remote_prefix(path));
  }
  if (!has_items(all) || next_link_of(all).is_null()) return "";
  TRY(add_further_pages(all, path));
  return all.dump();
}

Result<> add_further_pages(Json& all, const std::string& address) {
  Json next = has_items(all) ? next_link_of(all) : Json();
  if (next.is_null()) return {};
  all["links"] = Json::array();
  // A server may keep the place itself and repeat its link. So only a page that comes again for the
  // same request ends a circle.
  const auto key_of = [](const Json& request, const Json& page) {
    std::string ids;  // The rest of an item may vary, as a signed address does.
    for (const Json& item : page["features"])
      ids += (item.contains("id") ? item["id"] : item).dump() + ',';
    return std::pair(request.dump(), std::hash<std::string>()(ids));
  };
  const Json own = whole_request_of({{"href", without_remote_prefix(address)}}, nullptr).value();
  std::set seen{key_of(own, all)};
  // Some servers link on for ever, with nothing new. But one that filters its items late may have
  // many empty pages in between. So such pages are the end only with a further sign of it.
  constexpr int idle_pages_to_confirm = 50;
  constexpr int most_idle_pages = 1000;
  int idle_pages = 0;
  std::set<size_t> known;
  learn_items(all["features"], known);
  const Json matched = number_matched_in(all);
  Json last_items;
  for (Json request; !next.is_null();) {
    if (idle_pages >= idle_pages_to_confirm && matched == known.size()) break;
    if (idle_pages == most_idle_pages) {
      return fail(Problem::bad_input,
                  "The server of the STAC items in {} still links to a next page after {} pages "
                  "with nothing new, so later items may be missing; save all the items in one "
                  "file, without a link to a next page.",
                  without_remote_prefix(address), most_idle_pages);
    }
    TRY_ASSIGN(request, whole_request_of(next, request));
    if (text_at_key(request, "href").empty()) break;
    if (is_on_a_server(address)) request["href"] = resolve_link(request["href"], address);
    TRY_ASSIGN(Json page, page_at(request));
    const bool has_come_before = !seen.insert(key_of(request, page)).second;
    // A server's empty pages all look alike, so one that comes again shows no circle.
    const bool more_may_come =
        page["features"].empty() || (matched.is_number() && matched > known.size());
    if (has_come_before && !(more_may_come && is_on_a_server(request["href"]))) break;
    next = next_link_of(page);
    idle_pages = learn_items(page["features"], known) ? 0 : idle_pages + 1;
    if (has_come_before || page["features"].empty() || page["features"] == last_items) continue;
    last_items = std::move(page["features"]);
    for (const Json& item : last_items) all["features"].push_back(item);
  }
  return {};
}

}  // namespace patchcensus
