#include "raster/vrt/stac_items.h"

#include <fmt/format.h>
#include <algorithm>
#include <array>

#include "raster/vrt/stac_pages.h"

namespace patchcensus {
namespace {

// Null if `object` lacks it, or is no object.
const Json& member_of(const Json& object, const char* key) {
  static const Json none;
  return object.contains(key) ? object[key] : none;
}

// GDAL passes over such an asset without a word.
bool is_declared_no_map(const Json& asset) {
  const auto has_type = [&](const char* type) { return member_of(asset, "type") == type; };
  const auto has_role = [&](const char* role) {
    const Json& roles = member_of(asset, "roles");
    return std::find(roles.begin(), roles.end(), role) != roles.end();
  };
  return std::ranges::any_of(std::array{"application/json", "application/xml", "text/plain"},
                             has_type) ||
         std::ranges::any_of(std::array{"thumbnail", "info", "metadata"}, has_role);
}

std::set<std::string> names_of_maps(const Json& item, const std::set<std::string>& skipped) {
  std::set<std::string> names;
  for (const auto& [name, asset] : member_of(item, "assets").items()) {
    if (!skipped.contains(name) && !is_declared_no_map(asset)) names.insert(name);
  }
  return names;
}

}  // namespace

std::string item_left_out(const std::string& collection, const std::set<std::string>& skipped) {
  const Json root = parse_items(collection);
  if (root.is_discarded() && !collection.empty() && !skipped.empty()) return "it is not valid JSON";
  const Json& items = member_of(root, "features");
  std::set<std::string> maps;
  for (const Json& item : items) maps.merge(names_of_maps(item, skipped));
  for (const Json& item : items) {
    if (!names_of_maps(item, skipped).empty()) continue;
    for (const auto& [name, asset] : member_of(item, "assets").items()) {
      if (!skipped.contains(name) && !maps.contains(name)) continue;
      return fmt::format("the asset {} of the item {} {}", name, member_of(item, "id").dump(),
                         is_declared_no_map(asset)
                             ? "has the type or the role of something other than a map"
                             : "lacks a usable CRS, proj:shape or proj:transform");
    }
  }
  return "";
}

std::set<std::string> dates_of_items(const std::string& collection,
                                     const std::set<std::string>& skipped, std::string filters) {
  filters = ',' + filters + ',';
  const auto passes = [&](const std::string& key, const Json& value) {
    return filters.find(',' + key + '=') == filters.npos ||
           (value.is_string() &&
            filters.find(fmt::format(",{}={},", key, value.get<std::string>())) != filters.npos);
  };
  const Json root = parse_items(collection);
  std::array<std::set<std::string>, 3> dates;  // First days, last days, and years.
  for (const Json& item : member_of(root, "features")) {
    if (!passes("collection", member_of(item, "collection")) ||
        std::ranges::none_of(names_of_maps(item, skipped),
                             [&](const std::string& name) { return passes("asset", name); })) {
      continue;
    }
    const auto note = [&](size_t kind, const char* key, size_t letters) {
      const Json& date = member_of(member_of(item, "properties"), key);
      if (date.is_string()) dates[kind].insert(date.get<std::string>().substr(0, letters));
      return date.is_string();
    };
    if (!note(0, "start_datetime", 10)) note(0, "datetime", 10);
    note(1, "end_datetime", 10);
    note(2, "datetime", 4);  // The tiles of one period may each have a day of their own.
  }
  return std::ranges::max(dates, {}, [](const auto& each) { return each.size(); });
}

Result<> check_one_date(const std::set<std::string>& dates, std::string_view name) {
  if (dates.size() < 2) return {};
  return fail(Problem::bad_input,
              "The items of {} have {} dates, from {} to {}, and so are not one map; import them "
              "with --to 'map_*' for a map of each, or to join them all the same, list their "
              "files with gdalbuildvrt.",
              name, dates.size(), *dates.begin(), *dates.rbegin());
}

std::string moved_apart(const std::string& collection, const std::set<std::string>& skipped,
                        size_t tiles_found) {
  Json root = parse_items(collection);
  if (member_of(root, "features").size() <= tiles_found) return "";
  int col = 0;
  for (Json& item : root["features"]) {
    for (const std::string& name : names_of_maps(item, skipped)) {
      if (!item["assets"].is_object() || !item["assets"][name].is_object()) continue;
      item["assets"][name].update({{"proj:shape", {1, 1}},
                                   {"proj:transform", {1, 0, col, 0, -1, 1}},
                                   {"proj:bbox", {col, 0, col + 1, 1}}});
    }
    ++col;
  }
  return root.dump();
}

}  // namespace patchcensus
