#include "control/indexes/index_keeper.h"

#include <spdlog/spdlog.h>

#include "census/layers.h"
#include "cluster/messages.h"
#include "control/indexes/index_request.h"

namespace patchcensus {
namespace {

constexpr int64_t most_pending_index_jobs = 16;

// A builder whose every index is faulty must not keep the workers busy for ever.
uint64_t pause_ms_after(uint32_t withdrawals) {
  constexpr uint32_t without_a_pause = 3;
  constexpr uint32_t most_doublings = 10;
  if (withdrawals <= without_a_pause) return 0;
  return uint64_t{60'000} << std::min(withdrawals - without_a_pause, most_doublings);
}

// Empty if there is none.
std::string folder_of_a_broken_series(const LiveRecords& live) {
  std::map<std::string_view, uint32_t> missing;
  for (const auto& [name, map] : live.maps) {
    for (const ListedIndex& index : map.record.indexing.listed) {
      if (index.maps > 1) --missing.try_emplace(index.folder, index.maps).first->second;
    }
  }
  const auto broken = std::ranges::find_if(missing, [](auto& each) { return each.second != 0; });
  return broken == missing.end() ? "" : std::string(broken->first);
}

Transaction withdrawal_of(const LiveRecords& live, const std::string& folder, bool is_faulty) {
  Transaction withdrawal;
  for (const auto& [name, stored] : live.maps) {
    if (std::ranges::count(stored.record.indexing.listed, folder, &ListedIndex::folder) == 0)
      continue;
    Stored<MapRecord> map = stored;
    Indexing& indexing = map.record.indexing;
    std::erase_if(indexing.listed, [&](const auto& index) { return index.folder == folder; });
    indexing.is_due = true;
    if (is_faulty)
      indexing.due_clock_ms = live.clock.record.clock_ms + pause_ms_after(++indexing.withdrawals);
    add_rewriting(live, map, withdrawal);
  }
  return withdrawal;
}

}  // namespace

IndexKeeper::IndexKeeper(Context& context) : context_(context) {
  context.runner.on_bad_derived = [this](const std::string& folder) { faulty_.insert(folder); };
}

void IndexKeeper::on_poll() {
  if (is_busy_) return;
  auto transaction = withdrawing();
  if (!transaction) transaction = submitting();
  if (!transaction) return;
  is_busy_ = true;
  const std::string faulty = faulty_.empty() ? "" : *faulty_.begin();
  context_.ledger.transact(std::move(*transaction), [this, faulty](const Result<Answer>& answer) {
    is_busy_ = false;
    if (!answer || !answer->held || faulty.empty()) return;
    ++context_.meters.faulty_indexes;
    spdlog::warn("The index {} is missing or damaged, so it is withdrawn and built again.", faulty);
  });
}

std::optional<Transaction> IndexKeeper::withdrawing() {
  const LiveRecords& live = context_.live();
  for (; !faulty_.empty(); faulty_.erase(faulty_.begin())) {
    Transaction withdrawal = withdrawal_of(live, *faulty_.begin(), /*is_faulty=*/true);
    if (withdrawal.writes()) return withdrawal;
  }
  const std::string folder = folder_of_a_broken_series(live);
  if (folder.empty()) return std::nullopt;
  return withdrawal_of(live, folder, /*is_faulty=*/false);
}

// One job, in the name of the first owner who has maps that are due.
std::optional<Transaction> IndexKeeper::submitting() const {
  const LiveRecords& live = context_.live();
  std::set<std::string_view> being_indexed;
  int64_t jobs = 0;
  for (const auto& [id, job] : live.pending) {
    if (job.record.kind != JobKind::index) continue;
    if (++jobs == most_pending_index_jobs) return std::nullopt;
    for (const BoundMap& map : job.record.maps) being_indexed.insert(map.version);
  }
  std::vector<Stored<MapRecord>> due;
  for (const auto& [name, map] : live.maps) {
    const Indexing& indexing = map.record.indexing;
    if (indexing.is_due && indexing.due_clock_ms <= live.clock.record.clock_ms &&
        !being_indexed.contains(map.record.version) && due.size() < max_layers &&
        (due.empty() || due.front().record.owner == map.record.owner))
      due.push_back(map);
  }
  if (due.empty() || !context_.ledger_quota.check_ledger()) return std::nullopt;
  const std::string owner = due.front().record.owner;
  auto proposal = index_job_for(context_, due);
  for (; !proposal && due.size() > 1; proposal = index_job_for(context_, due))
    due.resize(due.size() / 2);
  if (!proposal) return std::nullopt;
  JobRecord& job = proposal->job;
  job.id = context_.surroundings.random_id();
  job.user = owner;
  job.submitted_ms = context_.surroundings.wall_clock_ms();
  job.driver = context_.settings.node_name;
  job.admitted_by = format_version;
  return entering_of(*proposal);
}

}  // namespace patchcensus
