#include "control/earlier_records.h"

#include <spdlog/spdlog.h>

#include "census/imported_map.h"
#include "cluster/failure_policy.h"
#include "control/maps.h"
#include "grid/way_round.h"

namespace patchcensus {
namespace {

constexpr Duration pause_in_an_outage = std::chrono::seconds(1);
constexpr Duration pause_after_damage = std::chrono::minutes(1);

Result<MapInfo> info_of_today(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto map, open_imported_map(borrowed(store), folder));
  return map->info();
}

// Every release has recorded all of a grid whose cells vary by row.
bool may_be_outdated(const MapRecord& map) {
  return !map.has_current_grid && !map.cell.varies_by_row();
}

Transaction correcting(const Context& context, Stored<MapRecord> map, const MapInfo& info) {
  const Revision shown = shown_revision(&map);
  describe_grid(map.record, info);
  return rewriting_of(context.live(), std::move(map), shown);
}

}  // namespace

bool awaits_correction(const MapRecord& map) {
  return may_be_outdated(map) && has_swapped_axes({.shape = map.shape, .transform = map.transform});
}

void EarlierRecords::on_poll() {
  const auto names = context_.live().names();
  if (is_busy_ || all_current_in_.lock() == names) return;
  all_current_in_ = names;
  // The oldest first, as the caches are filled with the maps whose records are the newest.
  const auto rank = [](const Stored<MapRecord>& map) {
    return std::pair(!awaits_correction(map.record), map.revision);
  };
  const Stored<MapRecord>* next = nullptr;
  for (const auto& [name, map] : context_.live().maps) {
    if (map.record.has_judged_codes && !may_be_outdated(map.record)) continue;
    all_current_in_.reset();
    if (!is_due(map.record.folder)) continue;
    if (next == nullptr || rank(map) < rank(*next)) next = &map;
  }
  if (next != nullptr) correct(*next);
}

bool EarlierRecords::is_due(const std::string& id) const {
  const auto next_try = next_tries_.find(id);
  return next_try == next_tries_.end() || next_try->second <= context_.loop.now();
}

// If the record has changed meanwhile, the transaction does not hold, and a later poll looks again.
void EarlierRecords::correct(const Stored<MapRecord>& map) {
  const std::string id = map.record.folder;
  is_busy_ = true;
  const auto on_answer = [this, id](const Result<Answer>& answer) {
    is_busy_ = false;
    if (answer && answer->held) on_poll();
    if (answer) return;
    if (!next_tries_.contains(id))
      spdlog::warn("The record of {} is not upgraded yet: {}", id, answer.error().message);
    next_tries_[id] =
        context_.loop.now() + (is_outage(answer.error()) ? pause_in_an_outage : pause_after_damage);
  };
  gate_.offload(
      "", [this, id] { return info_of_today(context_.store, id); },
      [this, map, on_answer](const Result<MapInfo>& info) {
        info ? context_.ledger.transact(correcting(context_, map, *info), on_answer)
             : on_answer(fail(info.error()));
      });
}

}  // namespace patchcensus
