#include "control/transposed_maps.h"

#include "census/imported_map.h"
#include "control/maps.h"
#include "control/transposed_key.h"

namespace patchcensus {
namespace {

constexpr Duration pause_after_failure = std::chrono::seconds(30);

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
  looked_at_ = std::move(swapped);
}

void TransposedMaps::correct(const MapRecord& map, const Reply<>& reply) {
  const auto read = [this, folder = map.folder] {
    return read_if_transposed(context_.store, folder);
  };
  gate_.offload(map.owner, read, [this, map, reply](const Result<std::optional<MapInfo>>& info) {
    if (!info) return reply(fail(info.error()));
    if (!*info) return reply({});
    context_.ledger.update(
        [this, map, info = **info] { return correcting(context_.live(), map, info); }, reply);
  });
}

}  // namespace patchcensus
