#include "control/indexes/series.h"

#include "census/layers.h"

namespace patchcensus {
namespace {

constexpr size_t most_bytes_of_records = 900 << 10;

// It does not change as indexes are listed, so neither does the cutting of a long series.
size_t bytes_for_record(const MapRecord& map) {
  size_t text_bytes = map.legend.size();
  for (const std::string& legend : map.indexing.legends) text_bytes += legend.size();
  for (const DeclaredSet& set : map.indexing.sets) text_bytes += 150 + set.field.size();
  return 2 * text_bytes + 3072;
}

std::string with_each_number(std::string_view name, const auto& replaced) {
  constexpr std::string_view digits = "0123456789";
  std::string text;
  for (size_t at = name.find_first_of(digits); at != name.npos; at = name.find_first_of(digits)) {
    const size_t end = std::min(name.find_first_not_of(digits, at), name.size());
    text.append(name.substr(0, at)).append(replaced(name.substr(at, end - at)));
    name.remove_prefix(end);
  }
  return text.append(name);
}

// By this, year_9 comes before year_10.
std::string rank_in_series(const std::string& name) {
  return with_each_number(name, [](auto number) { return fmt::format("{:0>20}", number); }) + ' ' +
         name;
}

void add_series(const std::vector<LiveMap>& maps, const ControlSettings& settings,
                std::vector<Series>& all) {
  Uint128 cells = 0;
  for (const LiveMap map : maps) cells += Uint128(map->record.shape.cols) * map->record.shape.rows;
  const bool is_large = settings.index_min_cells > 0 && cells >= settings.index_min_cells;
  std::map<std::string, LiveMap> wanted;
  for (const LiveMap map : maps) {
    const Indexing& indexing = map->record.indexing;
    if ((is_large || indexing.is_wanted) && !indexing.is_barred())
      wanted[rank_in_series(map->record.name)] = map;
  }
  size_t bytes = most_bytes_of_records;
  for (const auto& [rank, map] : wanted) {
    bytes += bytes_for_record(map->record);
    if (bytes > most_bytes_of_records || all.back().size() == max_layers) {
      all.emplace_back();
      bytes = bytes_for_record(map->record);
    }
    all.back().push_back(map);
  }
}

std::vector<Series> series_among(const LiveRecords& live, const ControlSettings& settings,
                                 const auto& is_of_interest) {
  using Key = std::tuple<std::string_view, std::string, int64_t, int64_t, Geotransform>;
  std::map<Key, std::vector<LiveMap>> groups;
  for (const auto& [name, stored] : live.maps) {
    const MapRecord& map = stored.record;
    if (!is_of_interest(map)) continue;
    std::string label = map.indexing.series.empty() ? without_numbers(name) : map.indexing.series;
    groups[{map.owner, std::move(label), map.shape.cols, map.shape.rows, map.transform}].push_back(
        &stored);
  }
  std::vector<Series> all;
  for (const auto& [key, maps] : groups) add_series(maps, settings, all);
  return all;
}

}  // namespace

std::string without_numbers(std::string_view name) {
  return with_each_number(name, [](auto /*number*/) { return "#"; });
}

bool share_owner_and_grid(const MapRecord& one, const MapRecord& other) {
  return one.shape == other.shape && one.transform == other.transform && one.owner == other.owner;
}

std::vector<Series> all_series(const LiveRecords& live, const ControlSettings& settings) {
  return series_among(live, settings, [](const MapRecord& /*map*/) { return true; });
}

std::vector<Series> series_with(std::span<const LiveMap> maps, const LiveRecords& live,
                                const ControlSettings& settings) {
  std::vector<Series> all = series_among(live, settings, [&](const MapRecord& other) {
    return std::ranges::any_of(
        maps, [&](LiveMap map) { return share_owner_and_grid(map->record, other); });
  });
  std::erase_if(all, [&](const Series& series) {
    return std::ranges::find_first_of(series, maps) == series.end();
  });
  return all;
}

bool fit_one_transaction(std::span<const Stored<MapRecord>> maps) {
  size_t bytes = 0;
  for (const auto& map : maps) bytes += bytes_for_record(map.record);
  return bytes <= most_bytes_of_records;
}

}  // namespace patchcensus
