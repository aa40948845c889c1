// An index job builds what its maps lack, one index at a time, and lists each as soon as it is
// whole. So an attempt that takes over from another loses only the index that was under way. If one
// index cannot be built, the job builds the others, and fails at its end.
#include <spdlog/spdlog.h>

#include "control/indexes/declared_sets.h"
#include "control/scheduling/attempt.h"
#include "control/store_layout.h"

namespace patchcensus {
namespace {

constexpr Duration pause_before_next_change = std::chrono::milliseconds(20);

// A store that was restored from a copy may lack some of what the ledger lists.
Result<std::set<std::string>> incomplete_among(Store& store,
                                               const std::map<std::string, uint64_t>& sizes) {
  std::set<std::string> folders;
  for (const auto& [folder, listed_bytes] : sizes) {
    const Result<uint64_t> bytes = bytes_of_index(store, folder);
    if (!bytes && is_outage(bytes.error())) return fail(bytes.error());
    if (bytes != listed_bytes) folders.insert(folder);
  }
  return folders;
}

}  // namespace

void Attempt::look_at_listed_indexes() {
  if (indexes_.has_looked) return build_next_index();
  std::map<std::string, uint64_t> sizes;
  for (const LiveMap map : those_still_named(context_.live(), job_.record.maps)) {
    for (const ListedIndex& index : map->record.indexing.listed)
      sizes[index.folder] = index.size_bytes;
  }
  call_store([&store = context_.store, sizes] { return incomplete_among(store, sizes); },
             [this](const Result<std::set<std::string>>& faulty) {
               if (retries(faulty, &Attempt::look_at_listed_indexes)) return;
               if (!faulty) return end_as_failed(faulty.error());
               indexes_.faulty = *faulty;
               indexes_.has_looked = true;
               build_next_index();
             });
}

// One that is withdrawn again meanwhile is left to a later job, or this one might never end.
void Attempt::build_next_index() {
  const LiveRecords& live = context_.live();
  auto maps = those_still_named(live, job_.record.maps);
  std::erase_if(maps, [](LiveMap map) { return map->record.indexing.is_barred(); });
  auto lacking = lacking_indexes(live, context_.surroundings.index_kinds, maps,
                                 series_with(maps, live, context_.settings), indexes_.faulty);
  std::erase_if(lacking, [&](const auto& build) { return indexes_.over.contains(build.id()); });
  indexes_.lacking = lacking.size();
  name_ = context_.surroundings.random_id();
  if (!lacking.empty()) {
    indexes_.build = std::move(lacking.front());
    indexes_.keys_of_sets.clear();
    return place_next_set();
  }
  if (indexes_.failure) return end_as_failed(*indexes_.failure);
  const Json run{{"seconds", std::chrono::duration<double>(age()).count()},
                 {"core_seconds", indexes_.core_seconds}};
  result_ = std::make_shared<const Outcome>(
      Outcome{.document = {{"built", indexes_.report}, {"run", run}}});
  save();
}

// The placed regions go to a folder that no map will list, so they last as long as the job.
void Attempt::place_next_set() {
  const IndexBuild& build = indexes_.build;
  if (indexes_.keys_of_sets.size() == build.sets.size()) return compute();
  const DeclaredSet set = build.sets[indexes_.keys_of_sets.size()];
  const auto placing = placing_of(context_.live(), build.maps.front(), set);
  if (!placing)
    return placing.error().problem == Problem::not_found ? begin()
                                                         : on_unfit_set(set, placing.error());
  if (!indexes_.placed_sets) {
    indexes_.placed_sets = std::make_shared<PlacedSets>(
        context_.store, index_folder(job_.record.id, name_), context_.settings);
  }
  call_store([placed = indexes_.placed_sets, placing] { return placed->key_for(*placing); },
             [this, set, placing](const Result<std::string>& key) {
               if (retries(key, &Attempt::place_next_set)) return;
               if (!placing->is_current(context_.live())) return begin();
               if (!key) return on_unfit_set(set, key.error());
               indexes_.keys_of_sets.push_back(*key);
               place_next_set();
             });
}

void Attempt::on_unfit_set(const DeclaredSet& set, const Error& cause) {
  const Error error = about_set(set, indexes_.build.maps.front(), job_.record, cause);
  if (error.problem != Problem::bad_input) return on_index_failed(error);
  if (!indexes_.failure) indexes_.failure = error;
  forget_set(set);
}

// It would keep the map from ever getting its tables.
void Attempt::forget_set(const DeclaredSet& set) {
  const LiveMap found = still_named(context_.live(), indexes_.build.maps.front());
  if (found == nullptr) return begin();
  Stored<MapRecord> map = *found;
  std::erase(map.record.indexing.sets, set);
  Transaction forgetting;
  add_rewriting(context_.live(), map, forgetting);
  change_maps(std::move(forgetting), [this] { begin(); }, [this, set] { forget_set(set); });
}

Order Attempt::order_of_index() const {
  const JobRecord& job = job_.record;
  Json request{{"legends", Json::array()}};
  for (const std::string& legend : indexes_.build.legends)
    request["legends"].push_back(Json::parse(legend, nullptr, false));
  if (!indexes_.keys_of_sets.empty()) request["region_sets"] = indexes_.keys_of_sets;
  Order order{.job_id = job.id,
              .kind = indexes_.build.kind,
              .request = request.dump(),
              .output_folder = index_folder(job.id, name_),
              .user = job.user,
              .stamp = stamp_,
              .probe_folder = doubts_workers_ ? probe_folder(job.id, name_) : "",
              .submitted_ms = static_cast<uint64_t>(job.submitted_ms),
              .needs_usual_leaves = true,
              .gives_way = true};
  for (const BoundMap& map : indexes_.build.maps) order.map_folders.push_back(map.folder);
  return order;
}

bool Attempt::has_index_lost_a_map() const {
  const std::vector<BoundMap>& maps = indexes_.build.maps;
  return those_still_named(context_.live(), maps).size() < maps.size();
}

void Attempt::stop_index_of_lost_map() {
  if (!computing_ || !has_index_lost_a_map()) return;
  stop();
  begin();
}

// A second try has a fresh stamp, and shows whether the workers' writes arrive.
void Attempt::on_index_failed(const Error& error) {
  if (has_index_lost_a_map()) return begin();
  const IndexBuild& build = indexes_.build;
  spdlog::warn("Job {} could not build the {} of {}: {}", job_.record.id, build.kind,
               build.maps.front().name, error.message);
  if (error.problem == Problem::damaged && indexes_.tried_once.insert(build.id()).second) {
    doubts_workers_ = true;
    return begin();
  }
  indexes_.over.insert(build.id());
  if (!indexes_.failure) indexes_.failure = error;
  begin();
}

// It needs no proof that all of it has arrived. A reader that misses a part has it withdrawn.
void Attempt::measure_index() {
  const std::string folder = index_folder(job_.record.id, name_);
  const auto measure = [&store = context_.store, folder] {
    return remove_scratch(store, folder).and_then([&] { return bytes_of_index(store, folder); });
  };
  call_store(measure, [this, folder](const Result<uint64_t>& bytes) {
    if (retries(bytes, &Attempt::measure_index)) return;
    if (!bytes) return on_index_failed(bytes.error());
    const IndexBuild& build = indexes_.build;
    list_index({build.kind, folder, build.recipe, build.covers,
                static_cast<uint32_t>(build.maps.size()), *bytes});
  });
}

// After an unknown outcome, a folder that is listed, withdrawn and listed again is still whole,
// since the collector spares all folders of a pending job.
void Attempt::list_index(const ListedIndex& index) {
  auto listing = listing_of(context_, job_, indexes_.build, index);
  if (!listing && listing.error().problem != Problem::not_found)
    return end_as_failed(listing.error());
  if (!listing) return on_listed(index);
  change_maps(
      std::move(*listing), [this, index] { on_listed(index); },
      [this, index] { list_index(index); });
}

void Attempt::change_maps(Transaction change, const std::function<void()>& then,
                          const std::function<void()>& again) {
  const auto later = while_alive([this, again](const Result<>& /*caught_up*/) {
    context_.loop.after(pause_before_next_change, while_alive(again));
  });
  context_.ledger.transact(std::move(change),
                           while_alive([this, then, later](const Result<Answer>& answer) {
                             answer && answer->held ? then() : context_.ledger.catch_up(later);
                           }));
}

void Attempt::on_listed(const ListedIndex& index) {
  if (has_index_lost_a_map()) return begin();
  indexes_.over.insert(indexes_.build.id());
  Json names = Json::array();
  for (const LiveMap map : those_still_named(context_.live(), indexes_.build.maps)) {
    names.push_back(map->record.name);
    indexes_.cells += map->record.shape.cols * map->record.shape.rows;
  }
  indexes_.report.push_back({{"kind", index.kind}, {"maps", names}, {"bytes", index.size_bytes}});
  begin();
}

}  // namespace patchcensus
