#include "control/transposed_maps.h"

#include "census/imported_map.h"
#include "control/maps.h"
#include "control/transposed_key.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration pause_after_failure = std::chrono::seconds(5);

// Nothing if it is read as it is stored.
Result<std::optional<MapInfo>> read_if_transposed(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto map, open_imported_map(borrowed(store), folder));
  return map->is_transposed() ? std::optional(map->info()) : std::nullopt;
}

Result<Transaction> correcting(const LiveRecords& live, const MapRecord& old, const MapInfo& info) {
  TRY_ASSIGN(auto map, find_map(live, old.name));
  if (map.record.folder != old.folder || map.record.transform == info.transform) {
    return fail(Problem::conflict, "The map {} has changed meanwhile.", old.name);
  }
  describe_grid(map.record, info);
  Transaction transaction = rewriting_of(live, std::move(map));
  transaction.puts.push_back({transposed_key(old.version), old.name});
  return transaction;
}

}  // namespace

Result<> check_record_is_corrected(const MapRecord& map, bool is_transposed) {
  if (!is_transposed || !has_swapped_axes({.shape = map.shape, .transform = map.transform}))
    return {};
  return fail(Problem::unavailable,
              "The columns and rows of the map {} change places once every control node has been "
              "started with this version; try again then, or import the map again.",
              map.name);
}

void TransposedMaps::on_poll() {
  std::set<std::string> swapped;
  for (const auto& [name, stored] : context_.live().maps) {
    const MapRecord& map = stored.record;
    if (!has_swapped_axes({.shape = map.shape, .transform = map.transform})) continue;
    swapped.insert(map.folder);
    if (looked_at_.contains(map.folder)) continue;
    correct(map, [this, folder = map.folder](const Result<>& done) {
      if (done) return;
      context_.loop.after(pause_after_failure, [this, folder] { looked_at_.erase(folder); });
    });
  }
  std::erase_if(context_.awaited_records,
                [&](const auto& each) { return !swapped.contains(each.first); });
  looked_at_ = std::move(swapped);
}

void TransposedMaps::correct(const MapRecord& map, const Reply<>& reply) {
  const auto read = [this, folder = map.folder] {
    return read_if_transposed(context_.store, folder);
  };
  gate_.offload(map.owner, read, [this, map, reply](const Result<std::optional<MapInfo>>& info) {
    if (!info) return reply(fail(info.error()));
    if (!*info) return reply({});
    describe_grid(context_.awaited_records[map.folder] = map, **info);
    check_all_are_upgraded([this, map, info = **info, reply](const Result<>& upgraded) {
      if (!upgraded) return reply(upgraded);
      context_.ledger.update([this, map, info] { return correcting(context_.live(), map, info); },
                             reply);
    });
  });
}

// Each node that finds such a map says that it is upgraded, so the last of them sees all.
void TransposedMaps::check_all_are_upgraded(const Reply<>& reply) {
  const std::string& node = context_.settings.node_name;
  context_.ledger.transact_patiently(
      {.puts = {{keys::upgraded + node, node}}, .reads = {{.key = keys::upgraded, .prefix = true}}},
      [nodes = context_.settings.control_nodes, reply](const Result<Answer>& answer) {
        if (!answer) return reply(fail(answer.error()));
        if (answer->found.front().size() >= nodes) return reply({});
        reply(fail(Problem::unavailable, "A control node may still run version 0.2.0."));
      });
}

}  // namespace patchcensus
