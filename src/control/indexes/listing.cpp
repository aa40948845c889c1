#include "control/indexes/listing.h"

#include <fmt/ranges.h>

#include "control/maps.h"
#include "ledger/keys.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

IndexBuild build_for(const std::string& kind, std::span<const LiveMap> maps) {
  IndexBuild build{kind};
  const auto legends =
      kind == tables_kind ? maps.front()->record.indexing.legends : std::vector<std::string>();
  build.request = fmt::format(R"({{"legends":[{}]}})", fmt::join(legends, ","));
  std::string recipe = kind + build.request;
  for (const LiveMap map : maps) {
    build.maps.push_back({map->record.name, map->record.version, map->record.folder});
    recipe += map->record.version;
  }
  build.recipe = checksum(recipe);
  return build;
}

// Each has several maps, in the order of their names.
std::vector<std::vector<LiveMap>> series_among(std::vector<LiveMap> maps) {
  std::ranges::sort(maps, {}, [](LiveMap map) { return map->record.name; });
  std::vector<std::vector<LiveMap>> all;
  for (const LiveMap map : maps) {
    const auto own = std::ranges::find_if(all, [&](const auto& series) {
      return are_one_series(series.front()->record, map->record);
    });
    (own == all.end() ? all.emplace_back() : *own).push_back(map);
  }
  std::erase_if(all, [](const auto& series) { return series.size() < 2; });
  return all;
}

// Indexes have an allowance of their own, so that they never keep a map from being imported or
// restored.
Result<> check_room_for_index(const Context& context, const std::string& owner,
                              const IndexBuild& build, uint64_t bytes) {
  std::set<std::string_view> counted;
  for (const auto& [name, map] : context.live().maps) {
    if (map.record.owner != owner) continue;
    const bool is_rebuilt = std::ranges::count(build.maps, name, &BoundMap::name) > 0;
    for (const ListedIndex& index : map.record.indexing.listed) {
      if (!(is_rebuilt && index.kind == build.kind) && counted.insert(index.folder).second)
        bytes += index.size_bytes;
    }
  }
  if (bytes <= context.settings.max_map_bytes_per_user) return {};
  return fail(Problem::conflict,
              "The indexes of {}'s maps would hold {} bytes, of {} allowed; delete some maps, or "
              "ask an admin to raise max_map_bytes_per_user.",
              owner, bytes, context.settings.max_map_bytes_per_user);
}

}  // namespace

LiveMap still_named(const LiveRecords& live, const BoundMap& map) {
  const LiveMap found = find_in(live.maps, map.name);
  return found != nullptr && found->record.version == map.version ? found : nullptr;
}

std::vector<Derived> derived_of(const LiveRecords& live, const BoundMap& map) {
  std::vector<Derived> derived;
  if (const LiveMap found = still_named(live, map)) {
    for (const ListedIndex& index : found->record.indexing.listed)
      derived.push_back({index.kind, index.folder});
  }
  return derived;
}

void add_derived(const LiveRecords& live, std::span<const Stored<MapRecord>> maps, Order& order) {
  order.derived.clear();
  for (const std::string& folder : order.map_folders) {
    const auto map =
        std::ranges::find(maps, folder, [](auto& each) -> auto& { return each.record.folder; });
    order.derived.push_back(map == maps.end()
                                ? std::vector<Derived>()
                                : derived_of(live, {map->record.name, map->record.version}));
  }
}

bool are_one_series(const MapRecord& one, const MapRecord& other) {
  return one.owner == other.owner && one.shape == other.shape && one.transform == other.transform;
}

std::vector<IndexBuild> lacking_indexes(const Context& context, const JobRecord& job,
                                        const std::set<std::string>& faulty) {
  std::vector<LiveMap> maps;
  for (const BoundMap& bound : job.maps) {
    if (const LiveMap map = still_named(context.live(), bound)) maps.push_back(map);
  }
  std::vector<IndexBuild> lacking;
  const auto add_unless_listed = [&](const std::string& kind, std::span<const LiveMap> own) {
    if (!context.surroundings.index_kinds.contains(kind)) return;
    IndexBuild build = build_for(kind, own);
    const auto lists_it = [&](LiveMap map) {
      return std::ranges::any_of(map->record.indexing.listed, [&](const ListedIndex& index) {
        return index.recipe == build.recipe && !faulty.contains(index.folder);
      });
    };
    if (!std::ranges::all_of(own, lists_it)) lacking.push_back(std::move(build));
  };
  for (const auto& series : series_among(maps)) add_unless_listed(history_kind, series);
  for (const LiveMap& map : maps) add_unless_listed(tables_kind, {&map, 1});
  return lacking;
}

Result<Transaction> listing_of(const Context& context, const Stored<JobRecord>& job,
                               const IndexBuild& build, const ListedIndex& index) {
  Transaction listing{.conditions = {{keys::pending + job.record.id, job.revision}}};
  std::string owner;
  for (const BoundMap& bound : build.maps) {
    const LiveMap found = still_named(context.live(), bound);
    if (found == nullptr) return fail(Problem::not_found, "The map has lost its name.");
    Stored<MapRecord> map = *found;
    std::vector<ListedIndex>& listed = map.record.indexing.listed;
    if (std::ranges::count(listed, index.folder, &ListedIndex::folder) > 0)
      return fail(Problem::not_found, "It is listed already.");
    std::erase_if(listed, [&](const ListedIndex& earlier) { return earlier.kind == index.kind; });
    listed.push_back(index);
    add_rewriting(context.live(), map, listing);
    owner = map.record.owner;
  }
  TRY(check_room_for_index(context, owner, build, index.size_bytes));
  return listing;
}

void add_rewriting(const LiveRecords& live, const Stored<MapRecord>& map,
                   Transaction& transaction) {
  Transaction own = rewriting_of(live, map, shown_revision(&map));
  transaction.conditions.push_back(std::move(own.conditions.front()));
  transaction.puts.push_back(std::move(own.puts.front()));
}

Indexing without_indexes(const Indexing& indexing) {
  return {
      .is_wanted = indexing.is_wanted, .legends = indexing.legends, .is_due = indexing.is_wanted};
}

Result<uint64_t> bytes_of_index(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto objects, store.list(folder));
  if (find_promised(objects, folder + derived_head) == nullptr)
    return fail(Problem::damaged, "The index {} has no head.", folder);
  uint64_t bytes = 0;
  for (const ObjectInfo& object : objects)
    bytes += object.key.ends_with(".tmp") ? 0 : object.size_bytes;
  return bytes;
}

}  // namespace patchcensus
