#include "control/earlier_records.h"

#include <spdlog/spdlog.h>

#include "census/imported_map.h"
#include "cluster/failure_policy.h"
#include "control/maps.h"
#include "control/scheduling/ending.h"
#include "grid/way_round.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration pause_in_an_outage = std::chrono::seconds(1);
constexpr Duration pause_after_damage = std::chrono::minutes(1);

// How a map is read today.
struct Reading {
  MapInfo info;
  bool is_transposed = false;
};

Result<Reading> reading_of(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto map, open_imported_map(borrowed(store), folder));
  return Reading{map->info(), map->is_transposed()};
}

// Every release has recorded all of a grid whose cells vary by row.
bool may_be_outdated(const MapRecord& map) {
  return !map.has_current_grid && !map.cell.varies_by_row();
}

Result<Reading> read_for(Context& context, const Stored<MapRecord>& map) {
  return reading_of(context.store, map.record.folder);
}

// A job that is younger than its map's key under keys::transposed was admitted by the new shape.
Result<Reading> read_for(Context& context, const Stored<JobRecord>& job) {
  const BoundMap& map = job.record.maps.front();
  TRY_ASSIGN(const auto transposed, context.key_value.get(keys::transposed + map.version));
  if (transposed && transposed->revision < job.created) return Reading{};
  return reading_of(context.store, map.folder);
}

Result<Transaction> correcting(const Context& context, Stored<MapRecord> map,
                               const Result<Reading>& reading) {
  TRY(reading);
  const Revision shown = shown_revision(&map);
  describe_grid(map.record, reading->info);
  return rewriting_of(context.live(), std::move(map), shown);
}

Result<Transaction> correcting(const Context& context, Stored<JobRecord> job,
                               const Result<Reading>& reading) {
  if (!reading && is_outage(reading.error())) return fail(reading.error());
  if (!reading) return ending_as_failed(context, job, reading.error());
  Json request = Json::parse(job.record.request, nullptr, false);
  if (reading->is_transposed && request.contains("window")) {
    const Json window = request["window"];
    request["window"] = {window[1], window[0], window[3], window[2]};
    job.record.request = request.dump();
  }
  job.record.maps.front().has_usual_axes = true;
  return rewriting(job);
}

}  // namespace

bool awaits_correction(const MapRecord& map) {
  return may_be_outdated(map) && has_swapped_axes({.shape = map.shape, .transform = map.transform});
}

bool awaits_correction(const JobRecord& job) {
  return !job.maps.empty() && !job.maps.front().has_usual_axes &&
         job.request.find("\"window\"") != std::string::npos;
}

void EarlierRecords::on_poll() {
  if (is_busy_) return;
  for (const auto& [id, job] : context_.live().pending) {
    if (awaits_correction(job.record) && is_due(id)) return correct(id, job);
  }
  // The oldest first, as the caches are filled with the maps whose records are the newest.
  const auto rank = [](const Stored<MapRecord>& map) {
    return std::pair(!awaits_correction(map.record), map.revision);
  };
  const Stored<MapRecord>* next = nullptr;
  for (const auto& [name, map] : context_.live().maps) {
    if ((map.record.has_judged_codes && !may_be_outdated(map.record)) || !is_due(map.record.folder))
      continue;
    if (next == nullptr || rank(map) < rank(*next)) next = &map;
  }
  if (next != nullptr) correct(next->record.folder, *next);
}

bool EarlierRecords::is_due(const std::string& id) const {
  const auto next_try = next_tries_.find(id);
  return next_try == next_tries_.end() || next_try->second <= context_.loop.now();
}

// If the record has changed meanwhile, the transaction does not hold, and a later poll looks again.
template <class Record>
void EarlierRecords::correct(const std::string& id, const Stored<Record>& stored) {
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
  const auto commit = [this, stored, on_answer](const Result<Reading>& reading) {
    const auto transaction = correcting(context_, stored, reading);
    transaction ? context_.ledger.transact(*transaction, on_answer)
                : on_answer(fail(transaction.error()));
  };
  const auto read = [this, stored, commit] {
    gate_.offload("", [this, stored] { return read_for(context_, stored); }, commit);
  };
  if (std::is_same_v<Record, MapRecord>) return read();
  // A job fails if its map is missing, so we must not be looking at a copy of the store.
  context_.proof().prove([read, on_answer](const Result<std::string>& stamp) {
    stamp ? read() : on_answer(fail(Error{Problem::unavailable, stamp.error().message}));
  });
}

}  // namespace patchcensus
