#include "control/indexes/index_keeper.h"

#include <spdlog/spdlog.h>

#include "cluster/messages.h"
#include "control/indexes/index_request.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// A look at 5,000 maps takes some milliseconds, and queries can bring a thousand polls a second.
constexpr Duration look_every = 200ms;

// An upload has no name yet, so any of the owner's may be the next year. It may also be forgotten.
constexpr Duration longest_wait_for_an_upload = 30min;

// For a series that never stops growing.
constexpr Duration longest_wait_for_a_pause = 12h;

// A history that fewer maps list than it holds. A map in the trash counts until it is purged.
std::string history_with_a_lost_map(const LiveRecords& live) {
  std::map<std::string_view, int64_t> missing;
  for (const auto& [name, map] : live.maps) {
    for (const ListedIndex& index : map.record.indexing.listed) {
      if (index.maps > 1) --missing.try_emplace(index.folder, index.maps).first->second;
    }
  }
  for (const auto& [id, item] : live.trash) {
    if (item.record.purged || item.record.due_clock_ms <= live.clock.record.clock_ms) continue;
    for (const ListedIndex& index : item.record.map.indexing.listed) {
      if (const auto found = missing.find(index.folder); found != missing.end()) --found->second;
    }
  }
  const auto broken = std::ranges::find_if(missing, [](auto& each) { return each.second > 0; });
  return broken == missing.end() ? "" : std::string(broken->first);
}

}  // namespace

IndexKeeper::IndexKeeper(Context& context) : context_(context) {
  context.runner.on_bad_derived = [this](const std::string& folder) { faulty_.insert(folder); };
}

void IndexKeeper::on_poll() {
  if (is_busy_ || context_.loop.now() < next_look_) return;
  next_look_ = context_.loop.now() + look_every;
  find_needs();
  note_imports();
  auto transaction = withdrawing();
  if (!transaction) transaction = submitting();
  if (!transaction) return;
  is_busy_ = true;
  const std::string faulty = faulty_.empty() ? "" : *faulty_.begin();
  context_.ledger.transact(std::move(*transaction), [this, faulty](const Result<Answer>& answer) {
    is_busy_ = false;
    if (!answer || !answer->held || faulty.empty()) return;
    ++context_.meters.indexes.faulty;
    spdlog::warn("The index {} is missing or damaged, so it is withdrawn and built again.", faulty);
  });
}

std::optional<Transaction> IndexKeeper::withdrawing() {
  const LiveRecords& live = context_.live();
  for (; !faulty_.empty(); faulty_.erase(faulty_.begin())) {
    Transaction withdrawal = withdrawal_of(live, *faulty_.begin(), /*is_faulty=*/true);
    if (withdrawal.writes()) return withdrawal;
  }
  const std::string folder = history_with_a_lost_map(live);
  if (folder.empty()) return std::nullopt;
  return withdrawal_of(live, folder, /*is_faulty=*/false);
}

void IndexKeeper::find_needs() {
  if (names_ == context_.live().names()) return;
  names_ = context_.live().names();
  const Instant now = context_.loop.now();
  const auto earlier = std::exchange(needs_, {});
  for (Series& series : all_series(*names_, context_.settings)) {
    Need need{.due_clock_ms = UINT64_MAX, .since = now, .last_import = now};
    for (const IndexBuild& build :
         lacking_indexes(*names_, context_.surroundings.index_kinds, series, {&series, 1})) {
      for (const BoundMap& map : build.maps) {
        const Indexing& indexing = names_->maps.at(map.name).record.indexing;
        need.due_clock_ms = std::min(need.due_clock_ms, indexing.due_clock_ms);
      }
    }
    if (need.due_clock_ms == UINT64_MAX) continue;
    for (const LiveMap map : series) need.versions += checksum(map->record.version);
    const std::string& first = series.front()->record.name;
    if (const auto known = earlier.find(first); known != earlier.end()) {
      need.since = known->second.since;
      if (known->second.versions == need.versions) need.last_import = known->second.last_import;
    }
    need.maps = std::move(series);
    needs_[first] = std::move(need);
  }
}

void IndexKeeper::note_imports() {
  std::set<std::pair<std::string_view, std::string>> coming;
  for (const auto& [id, job] : context_.live().pending) {
    if (job.record.kind == JobKind::import && !needs_.empty())
      coming.emplace(job.record.user, without_numbers(job.record.map_name));
  }
  for (auto& [first, need] : needs_) {
    need.has_import = !coming.empty() &&
                      coming.contains({need.maps.front()->record.owner, without_numbers(first)});
    if (need.has_import) need.last_import = context_.loop.now();
  }
}

bool IndexKeeper::is_due(const Need& need) const {
  const LiveRecords& live = context_.live();
  if (live.clock.record.clock_ms < need.due_clock_ms) return false;
  const Instant now = context_.loop.now();
  if (now - need.since >= longest_wait_for_a_pause) return true;
  if (need.has_import || now - need.last_import < context_.settings.index_pause) return false;
  const MapRecord& map = need.maps.front()->record;
  return now - need.last_import >= longest_wait_for_an_upload ||
         without_numbers(map.name) == map.name ||
         std::ranges::none_of(live.uploads, [&](const auto& upload) {
           return upload.second.record.user == map.owner && !upload.second.record.is_brief;
         });
}

// Each node drives one such job at a time, for the series that has waited longest.
std::optional<Transaction> IndexKeeper::submitting() const {
  const LiveRecords& live = context_.live();
  if (needs_.empty() || context_.runner.cores() == 0 || !context_.proof().doubt().empty() ||
      !context_.ledger_quota.check_ledger())
    return std::nullopt;
  std::set<std::string_view> being_indexed;
  for (const auto& [id, job] : live.pending) {
    if (job.record.kind != JobKind::index) continue;
    if (job.record.is_automatic() && job.record.driver == context_.settings.node_name)
      return std::nullopt;
    for (const BoundMap& map : job.record.maps) being_indexed.insert(map.version);
  }
  const auto has_job = [&](LiveMap map) { return being_indexed.contains(map->record.version); };
  const Need* next = nullptr;
  for (const auto& [first, need] : needs_) {
    if ((next == nullptr || need.since < next->since) && is_due(need) &&
        std::ranges::none_of(need.maps, has_job))
      next = &need;
  }
  if (next == nullptr) return std::nullopt;
  Proposal proposal{.job = index_job_for(next->maps)};
  JobRecord& job = proposal.job;
  job.id = context_.surroundings.random_id();
  job.user = cluster_user;
  job.is_private = true;
  job.submitted_ms = context_.surroundings.wall_clock_ms();
  job.driver = context_.settings.node_name;
  job.admitted_by = format_version;
  add_rewriting(live, *next->maps.front(), proposal.transaction);  // So no other node's job holds.
  return entering_of(proposal);
}

}  // namespace patchcensus
