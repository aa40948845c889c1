#include "raster/tiles/catalogue.h"

#include <fnmatch.h>
#include <filesystem>

#include "base/text.h"
#include "net/url.h"
#include "raster/files/locations.h"
#include "raster/tiles/stac_catalogue.h"
#include "raster/tiles/tile_listing.h"
#include "raster/vrt/stac_pages.h"

namespace patchcensus {
namespace {

// Takes the tiles' whole names.
Result<> find_folder(const std::string& source, ListedMap& map) {
  std::ranges::sort(map.tiles);
  map.tiles.erase(std::unique(map.tiles.begin(), map.tiles.end()), map.tiles.end());
  const std::string& first = map.tiles.front();
  const std::string common(first.begin(), std::ranges::mismatch(first, map.tiles.back()).in1);
  const size_t zip = is_in_archive(common) ? common.npos : in_lower_case(common).find(".zip/");
  map.folder = common.substr(0, common.rfind('/', std::min(common.find('?'), zip)) + 1);
  if (map.folder.empty() || map.tiles.size() > max_tiles) {
    return fail(Problem::bad_input,
                "The tiles of {} must all be on a disk, in buckets or on the web, and be {} at "
                "most; import them in parts.",
                without_secrets(source), max_tiles);
  }
  for (std::string& tile : map.tiles) tile.erase(0, map.folder.size());
  return {};
}

Result<std::vector<ListedMap>> tiles_like(const std::string& pattern) {
  const std::string folder = pattern.substr(0, pattern.rfind('/', pattern.find('*')) + 1);
  TRY_ASSIGN(const auto files, Snapshot::of(folder.empty() ? "./" : folder, {}));
  TRY_ASSIGN(const Listing listing, list_tiles(*files));
  ListedMap map;
  for (const FileVersion& file : listing.files) {
    if (is_tile(file.name) && fnmatch(&pattern[folder.size()], file.name.c_str(), 0) == 0)
      map.tiles.push_back((folder.empty() ? "./" : folder) + file.name);
  }
  if (!map.tiles.empty()) return std::vector{map};
  return fail(Problem::bad_input, "No GeoTIFF is named like {}; check the pattern.", pattern);
}

// A grid of text may be named like such a list, but does not begin with a file's name.
Result<std::vector<ListedMap>> tiles_in_lines(const std::string& source) {
  const std::string start = in_lower_case(fetch_document(source, 1024).value_or(""));
  if (start.find(".tif") == start.npos && start.find("://") == start.npos) return {};
  TRY_ASSIGN(const std::string text, fetch_document(source));
  ListedMap map;
  std::string_view lines = text;
  if (lines.starts_with("\xef\xbb\xbf")) lines.remove_prefix(3);
  for (const std::string_view line : split(lines, '\n')) {
    const std::string name(trimmed(line));
    if (name.empty()) continue;
    if (map.tiles.empty() && !is_tile(name) && name.find("://") == name.npos) break;
    map.tiles.push_back(resolve_link(name, source));
  }
  return std::vector(map.tiles.empty() ? 0 : 1, map);
}

}  // namespace

Result<std::vector<ListedMap>> read_catalogue(const std::string& source,
                                              const CatalogueOptions& options) {
  const bool is_on_the_web = source.starts_with("http://") || source.starts_with("https://");
  const std::string name =
      in_lower_case(is_on_the_web ? source.substr(0, source.find('?')) : source);
  const bool is_api = is_on_the_web && !is_tile(name) &&
                      (name.ends_with("/search") || name.find("/collections/") != name.npos);
  const bool has_colon = source.find(':') != source.npos && source.find("://") == source.npos;
  std::vector<ListedMap> maps;
  if (std::error_code ignored; name.find('*') != name.npos && !is_on_the_web && !has_colon &&
                               !source.starts_with('<') &&
                               !std::filesystem::exists(source, ignored)) {
    TRY_ASSIGN(maps, tiles_like(source));
  } else if (name.ends_with(".txt") || name.ends_with("json") || is_api ||
             (options.is_expected && !is_tile(name) && !name.ends_with('/'))) {
    TRY_ASSIGN(const auto files, Snapshot::of(source, {.patience = std::chrono::seconds(60)}));
    // Not within its run(), for which a source that turns out to be absent would be an error.
    const Snapshot::Scope scope(files.get());
    TRY_ASSIGN(maps, name.ends_with(".txt")
                         ? tiles_in_lines(source)
                         : read_stac(source, {options.asset, options.takes_items || is_api,
                                              options.is_expected}));
  }
  for (ListedMap& map : maps) TRY(find_folder(source, map));
  return maps;
}

}  // namespace patchcensus
