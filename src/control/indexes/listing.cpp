#include "control/indexes/listing.h"

#include "control/indexes/declared_sets.h"
#include "control/maps.h"
#include "ledger/keys.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration longest_pause_of_indexing = 24h;
constexpr Duration pause_after_a_failed_job = 10min;
constexpr Duration pause_after_faulty_indexes = 2min;
constexpr uint32_t faulty_indexes_without_a_pause = 3;

// A builder that always fails, or whose every index is faulty, must not keep the workers busy.
void put_off(const LiveRecords& live, Indexing& indexing, Duration pause, uint32_t doublings) {
  pause = std::min(pause * (1 << std::min(doublings, 10U)), longest_pause_of_indexing);
  indexing.due_clock_ms = std::max(indexing.due_clock_ms, live.clock.record.clock_ms + pause / 1ms);
}

IndexBuild build_for(const LiveRecords& live, const std::string& kind,
                     std::span<const LiveMap> maps) {
  IndexBuild build{kind};
  std::string recipe = kind;
  for (const LiveMap map : maps) {
    build.maps.push_back({map->record.name, map->record.version, map->record.folder});
    recipe += map->record.version;
  }
  build.recipe = checksum(recipe);
  if (kind != tables_kind) return build;
  const Indexing& indexing = maps.front()->record.indexing;
  build.legends = indexing.legends;
  for (const std::string& legend : build.legends) build.covers.push_back(checksum(legend));
  for (const DeclaredSet& set : indexing.sets) {
    const RegionSetRecord* const present = present_set(live, set);
    if (present == nullptr) continue;
    build.sets.push_back(set);
    build.covers.push_back(checksum(present->upload_id + set.field));
  }
  return build;
}

// It may cover more, so a set that is deleted costs no build.
bool is_as_good(const ListedIndex& index, const IndexBuild& build) {
  return index.recipe == build.recipe && std::ranges::all_of(build.covers, [&](uint64_t each) {
           return std::ranges::count(index.covers, each) > 0;
         });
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

std::vector<LiveMap> those_still_named(const LiveRecords& live, std::span<const BoundMap> maps) {
  std::vector<LiveMap> found;
  for (const BoundMap& bound : maps) {
    if (const LiveMap map = still_named(live, bound)) found.push_back(map);
  }
  return found;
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

std::vector<IndexBuild> lacking_indexes(const LiveRecords& live, const std::set<std::string>& kinds,
                                        std::span<const LiveMap> maps,
                                        std::span<const Series> series,
                                        const std::set<std::string>& faulty) {
  std::vector<IndexBuild> lacking;
  const auto add_unless_listed = [&](const std::string& kind, std::span<const LiveMap> own) {
    if (!kinds.contains(kind)) return;
    IndexBuild build = build_for(live, kind, own);
    const auto lists_it = [&](LiveMap map) {
      return std::ranges::any_of(map->record.indexing.listed, [&](const ListedIndex& index) {
        return is_as_good(index, build) && !faulty.contains(index.folder);
      });
    };
    if (!std::ranges::all_of(own, lists_it)) lacking.push_back(std::move(build));
  };
  for (const Series& each : series) {
    if (each.size() > 1) add_unless_listed(history_kind, each);
  }
  for (const LiveMap& map : maps) add_unless_listed(tables_kind, {&map, 1});
  return lacking;
}

Result<Transaction> listing_of(const Context& context, const Stored<JobRecord>& job,
                               const IndexBuild& build, const ListedIndex& index) {
  Transaction listing{.conditions = {{keys::pending + job.record.id, job.revision}}};
  std::string owner;
  for (const BoundMap& bound : build.maps) {
    const LiveMap found = still_named(context.live(), bound);
    if (found == nullptr || found->record.indexing.is_barred())
      return fail(Problem::not_found, "The map has lost its name, or its right to indexes.");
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

Transaction withdrawal_of(const LiveRecords& live, const std::string& folder, bool is_faulty) {
  Transaction withdrawal;
  for (const auto& [name, stored] : live.maps) {
    if (std::ranges::count(stored.record.indexing.listed, folder, &ListedIndex::folder) == 0)
      continue;
    Stored<MapRecord> map = stored;
    Indexing& indexing = map.record.indexing;
    std::erase_if(indexing.listed, [&](const auto& index) { return index.folder == folder; });
    if (is_faulty && indexing.setbacks++ >= faulty_indexes_without_a_pause) {
      put_off(live, indexing, pause_after_faulty_indexes,
              indexing.setbacks - 1 - faulty_indexes_without_a_pause);
    }
    add_rewriting(live, map, withdrawal);
  }
  return withdrawal;
}

Transaction barring_of(const LiveRecords& live, std::span<const BoundMap> maps,
                       std::span<const std::vector<Derived>> derived) {
  std::set<std::string_view> folders;
  for (const auto& of_map : derived) {
    for (const Derived& index : of_map) folders.insert(index.folder);
  }
  const auto is_suspect = [&](const ListedIndex& index) { return folders.contains(index.folder); };
  Transaction barring;
  for (const auto& [name, stored] : live.maps) {
    if (std::ranges::count(maps, stored.record.version, &BoundMap::version) == 0 &&
        std::ranges::none_of(stored.record.indexing.listed, is_suspect))
      continue;
    Stored<MapRecord> map = stored;
    Indexing& indexing = map.record.indexing;
    indexing.listed.clear();
    indexing.due_clock_ms = Indexing::never;
    ++indexing.times_wrong;
    add_rewriting(live, map, barring);
  }
  return barring;
}

// The job may have failed on a history, which the rest of the series lacks too.
void add_pause_of_maps(const Context& context, const JobRecord& job, Transaction& ending) {
  const LiveRecords& live = context.live();
  std::vector<LiveMap> maps = those_still_named(live, job.maps);
  const std::vector<Series> series = series_with(maps, live, context.settings);
  if (series.size() == 1) maps = series.front();
  for (const LiveMap stored : maps) {
    Stored<MapRecord> map = *stored;
    Indexing& indexing = map.record.indexing;
    put_off(live, indexing, job.cancelled ? longest_pause_of_indexing : pause_after_a_failed_job,
            indexing.setbacks++);
    add_rewriting(live, map, ending);
  }
}

void add_rewriting(const LiveRecords& live, const Stored<MapRecord>& map,
                   Transaction& transaction) {
  Transaction own = rewriting_of(live, map, shown_revision(&map));
  transaction.conditions.push_back(std::move(own.conditions.front()));
  transaction.puts.push_back(std::move(own.puts.front()));
}

Indexing without_indexes(const Indexing& indexing) {
  return {.is_wanted = indexing.is_wanted,
          .series = indexing.series,
          .legends = indexing.legends,
          .sets = indexing.sets,
          .times_wrong = indexing.times_wrong};
}

Result<> remove_scratch(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto objects, store.list(folder));
  for (const ObjectInfo& object : objects) {
    if (object.key.starts_with(folder + "scratch")) TRY(store.remove(object.key));
  }
  return {};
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
