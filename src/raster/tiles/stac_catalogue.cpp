#include "raster/tiles/stac_catalogue.h"

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/json_number.h"
#include "base/some_of.h"
#include "base/text.h"
#include "base/valid_text.h"
#include "grid/known_legends.h"
#include "net/url.h"
#include "raster/legend_file.h"
#include "raster/tiles/tile_listing.h"
#include "raster/vrt/stac_items.h"
#include "raster/vrt/stac_pages.h"

namespace patchcensus {
namespace {

constexpr size_t most_documents = 500'000;
constexpr size_t most_threads = 16;  // They mostly wait for a server.

// Null if there is nothing at that path.
const Json& at(const Json& object, std::initializer_list<std::string_view> path) {
  static const Json none;
  const Json* found = &object;
  for (const std::string_view key : path) {
    if (found->is_array() && !found->empty()) found = &found->front();
    found = found->contains(key) ? &found->at(key) : &none;
  }
  return *found;
}

std::string text_at(const Json& object, std::initializer_list<std::string_view> path) {
  const Json& value = at(object, path);
  return value.is_string() ? value.get<std::string>() : "";
}

// An item, or a document that links to some.
struct Document {
  std::string address;
  std::shared_ptr<const Json> collection;  // The nearest above it that describes its items' assets.
  Json json;
};

Result<> follow(Document& document, std::vector<Document>& items, std::vector<Document>& linked) {
  const std::string type = text_at(document.json, {"type"});
  if (type == "Feature") {
    items.push_back(std::move(document));
  } else if (type == "FeatureCollection") {
    TRY(add_further_pages(document.json, document.address));
    for (const Json& item : at(document.json, {"features"}))
      items.push_back({document.address, document.collection, item});
  } else if (type == "Catalog" || type == "Collection" || document.json.contains("links")) {
    const auto own = document.json.contains("item_assets")
                         ? std::make_shared<const Json>(document.json)
                         : document.collection;
    for (const Json& link : at(document.json, {"links"})) {
      const std::string kind = text_at(link, {"rel"});
      const bool is_page = text_at(link, {"type"}).starts_with("text/html");
      if (!is_page && (kind == "child" || kind == "item" || kind == "items"))
        linked.push_back({resolve_link(text_at(link, {"href"}), document.address), own});
    }
  } else {
    return fail(Problem::bad_input, "{} is missing or is not STAC; mend it or the link to it.",
                without_secrets(document.address));
  }
  return {};
}

Result<std::vector<Document>> items_below(Document root) {
  Snapshot* const files = Snapshot::current();
  std::set seen{root.address};
  std::vector<Document> items;
  for (std::vector level{std::move(root)}; !level.empty();) {
    std::vector<Document> linked;
    for (Document& each : level) TRY(follow(each, items, linked));
    std::erase_if(linked, [&](const Document& each) { return !seen.insert(each.address).second; });
    if (seen.size() > most_documents) {
      return fail(Problem::bad_input,
                  "The catalogue links to over {} documents; name one of its collections.",
                  most_documents);
    }
    FirstError error;
    in_parallel(most_threads, linked.size(), [&](const auto& next) {
      const Snapshot::Scope scope(files);
      for (auto i = next(); i && !error.failed(); i = next()) {
        if (const auto text = fetch_document(linked[*i].address); error.note(text))
          linked[*i].json = parse_items(*text);
      }
    });
    TRY(error.result());
    level = std::move(linked);
  }
  return items;
}

// What the item says of that asset, or else its collection.
const Json& fact_of(const Document& item, const std::string& asset, std::string_view key) {
  static const Json none;
  const Json& of_all = item.collection ? at(*item.collection, {"item_assets", asset}) : none;
  for (const Json* holder :
       {&at(item.json, {"assets", asset}), &at(item.json, {"properties"}), &of_all}) {
    for (const Json* found :
         {&at(*holder, {key}), &at(*holder, {"raster:bands", key}), &at(*holder, {"bands", key})}) {
      if (!found->is_null()) return *found;
    }
  }
  return none;
}

// Those GeoTIFFs of an item that are no pictures and no notes on quality.
std::vector<std::string> assets_of_data(const Json& item) {
  std::vector<std::string> data;
  std::vector<std::string> without_roles;
  for (const auto& [name, asset] : at(item, {"assets"}).items()) {
    if (text_at(asset, {"type"}).find("tiff") == std::string::npos &&
        !is_tile(text_at(asset, {"href"})))
      continue;
    const Json& roles = at(asset, {"roles"});
    if (std::count(roles.begin(), roles.end(), "data") > 0) data.push_back(name);
    if (roles.empty()) without_roles.push_back(name);
  }
  return data.empty() ? without_roles : data;
}

Result<std::string> asset_of(const Json& item, const std::string& asked) {
  if (!text_at(item, {"assets", asked, "href"}).empty()) return asked;
  const auto found = assets_of_data(item);
  if (asked.empty() && found.size() == 1 && !text_at(item, {"assets", found[0], "href"}).empty())
    return found[0];
  std::vector<std::string> all;
  for (const auto& [name, asset] : at(item, {"assets"}).items()) all.push_back(name);
  return fail(Problem::bad_input,
              "It is not clear which asset of the STAC item {} is the map; import it with --asset "
              "and one of: {}.",
              at(item, {"id"}).dump(), some_of(all));
}

// From the extensions for classification and for files.
Result<> add_classes(const Document& item, const std::string& asset, ListedMap& map) {
  const Json& declared = fact_of(item, asset, "nodata");
  if (declared.is_number() && declared >= min_code && declared <= max_code &&
      declared == declared.get<Code>())
    map.no_data_codes.insert(declared.get<Code>());
  const Json& classes = fact_of(item, asset, "classification:classes");
  for (const Json& each : classes.is_null() ? fact_of(item, asset, "file:values") : classes) {
    std::string name = at(each, {"nodata"}) == true ? "No data" : "";
    for (const char* key : {"title", "name", "description", "summary"}) {
      if (name.empty()) name = valid_text(text_at(each, {key}).substr(0, 190));
    }
    const std::string colour =
        parse_colour(text_at(each, {each.contains("color-hint") ? "color-hint" : "color_hint"}))
            .value_or("");
    for (const Json& value : at(each, {each.contains("values") ? "values" : "value"})) {
      if (!is_whole(value, min_code, max_code) || name.empty()) continue;
      if (names_no_data(name)) map.no_data_codes.insert(value.get<Code>());
      Json& style = map.legend[value.dump()];
      if (!style.is_null() && style["name"] != name) {
        return fail(Problem::bad_input,
                    "The STAC items of one date call the class {} both {} and \"{}\"; import each "
                    "product by itself.",
                    value.dump(), style["name"].dump(), name);
      }
      style = {{"name", name}, {"colour", colour}};
    }
  }
  return {};
}

Result<std::vector<ListedMap>> maps_of(const std::vector<Document>& items,
                                       const std::string& asked) {
  std::map<std::string, ListedMap> by_date;
  std::map<std::string, std::string> collections;
  std::map<std::string, std::string> assets;
  std::set<std::string> years;
  for (const Document& item : items) {
    std::string date = text_at(item.json, {"properties", "start_datetime"}).substr(0, 10);
    if (date.empty()) date = text_at(item.json, {"properties", "datetime"}).substr(0, 10);
    const std::string own = text_at(item.json, {"collection"});
    if (const std::string& first = collections.try_emplace(date, own).first->second; first != own) {
      return fail(
          Problem::bad_input,
          "The STAC items of {} are from both '{}' and '{}'; name one of those collections.", date,
          first, own);
    }
    TRY_ASSIGN(const std::string asset, asset_of(item.json, asked));
    if (const std::string& first = assets.try_emplace(date, asset).first->second; first != asset) {
      return fail(Problem::bad_input,
                  "The STAC items of {} have different assets, '{}' and '{}', which may not be "
                  "tiles of one map; list only the items of one asset.",
                  date, first, asset);
    }
    ListedMap& map = by_date[date];
    map.tiles.push_back(resolve_link(text_at(item.json, {"assets", asset, "href"}), item.address));
    TRY(add_classes(item, asset, map));
    years.insert(date.substr(0, 4));
  }
  std::vector<ListedMap> maps;
  for (auto& [date, map] : by_date) {
    map.date = years.size() == by_date.size() ? date.substr(0, 4) : date;
    maps.push_back(std::move(map));
  }
  return maps;
}

// As for items that GDAL places, so their last days and their years count too.
Result<> check_items_are_of_one_date(const std::vector<Document>& items,
                                     const std::string& source) {
  Json all;
  for (const Document& item : items) all["features"].push_back(item.json);
  return check_one_date(dates_of_items(all.dump(), {}, ""), without_secrets(source));
}

}  // namespace

Result<std::vector<ListedMap>> read_stac(const std::string& source,
                                         const CatalogueOptions& options) {
  const auto text = fetch_document(source);
  if (!text && (options.is_expected || text.error().problem == Problem::unavailable))
    return fail(text.error());
  Json root = parse_items(text.value_or(""));
  const bool holds_items = text_at(root, {"type"}) == "FeatureCollection";
  // GDAL places items only by their projection's fields. Without those, the tiles place themselves.
  const bool is_unplaced = holds_items && !options.takes_items &&
                           !at(root, {"features", "assets"}).is_null() &&
                           text->find("\"proj:transform\"") == std::string::npos;
  if (holds_items ? !options.takes_items && !is_unplaced
                  : !root.contains("stac_version") || root.contains("asset_templates"))
    return {};
  TRY_ASSIGN(const auto items, items_below({source, nullptr, std::move(root)}));
  if (is_unplaced) TRY(check_items_are_of_one_date(items, source));
  if (!items.empty()) return maps_of(items, options.asset);
  return fail(Problem::bad_input, "{} leads to no STAC items; check the address or the search.",
              without_secrets(source));
}

}  // namespace patchcensus
