#include "control/scheduling/setbacks.h"

#include <algorithm>

#include "cluster/failure_policy.h"
#include "cluster/timing.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t deaths_to_run_alone = 2;
constexpr Duration pause_per_further_death = 1s;
constexpr Duration longest_pause = 10s;

// A longer gap between two polls means that this node was paused or cut off, and saw nothing.
constexpr Duration longest_gap_that_counts = 1s;

// If the store is away for everybody, every control node has noticed it by then.
constexpr Duration outage_is_known_after = 10s;

}  // namespace

void Setbacks::observe(const LiveRecords& live, Instant now, Duration store_silence) {
  since_last_poll_ = std::min(now - std::exchange(observed_, now), longest_gap_that_counts);
  note_who_has_the_store(live, store_silence);
  for (const auto& [name, heartbeat] : live.heartbeats) {
    for (const auto& [id, record] : heartbeat.record.setbacks) merge(id, record);
  }
  const auto* own_heartbeat = find_in(live.heartbeats, node_name_);
  if (std::exchange(has_death_to_count_, false) && own_heartbeat) {
    count_own_death(own_heartbeat->record);
  }
  std::erase_if(jobs_, [&](const auto& job) { return !live.pending.contains(job.first); });
}

// A node whose own job is stuck writes no heartbeats for a while, so each counts for long.
void Setbacks::note_who_has_the_store(const LiveRecords& live, Duration store_silence) {
  for (const auto& [name, heartbeat] : live.heartbeats) {
    if (name == node_name_ || heartbeat.record.store_silence_ms > 0) continue;
    if (heartbeat.revision <= last_heartbeat_with_store_) continue;
    last_heartbeat_with_store_ = heartbeat.revision;
    others_have_store_until_ = observed_ + stall_limit_;
  }
  if (store_silence < outage_is_known_after) others_have_store_until_ = {};
}

void Setbacks::merge(const std::string& job_id, const Setback& other) {
  Known& known = jobs_[job_id];
  Setback& own = known.record;
  if (other.deaths > own.deaths) known.last_death = observed_;
  own.deaths = std::max(own.deaths, other.deaths);
  own.out_of_memory |= other.out_of_memory;
  if (std::tie(other.most_work_done, other.stall_ms) > std::tie(own.most_work_done, own.stall_ms)) {
    own.most_work_done = other.most_work_done;
    own.stall_ms = other.stall_ms;
  }
}

// Our first heartbeat replaces that one, so no death is counted twice.
void Setbacks::count_own_death(const HeartbeatRecord& last_heartbeat) {
  for (const auto& [id, activity] : last_heartbeat.running) {
    const bool was_alone = last_heartbeat.isolating == id && last_heartbeat.running.size() == 1;
    merge(id, {.deaths = jobs_[id].record.deaths + 1,
               .out_of_memory = was_alone && last_heartbeat.uses_much_memory});
  }
}

void Setbacks::note(const std::string& job_id, uint64_t work_done, const std::string& waiting_for) {
  if (waiting_for.empty() && !jobs_.contains(job_id)) return;
  merge(job_id, {.most_work_done = work_done});
  Known& known = jobs_.at(job_id);
  known.waiting_for = waiting_for;
  if (waiting_for.empty() || observed_ < others_have_store_until_) return;
  known.record.stall_ms += since_last_poll_ / 1ms;
}

std::map<std::string, Setback> Setbacks::records() const {
  std::map<std::string, Setback> records;
  for (const auto& [id, known] : jobs_) records[id] = known.record;
  return records;
}

bool Setbacks::is_suspect(const std::string& job_id) const {
  const auto found = jobs_.find(job_id);
  return found != jobs_.end() && found->second.record.deaths >= deaths_to_run_alone;
}

std::vector<std::string> Setbacks::suspects() const {
  std::vector<std::string> ids;
  for (const auto& [id, known] : jobs_) {
    if (is_suspect(id)) ids.push_back(id);
  }
  return ids;
}

std::string Setbacks::reason_to_pause(const std::string& job_id, Instant now) const {
  if (!is_suspect(job_id)) return "";
  const Known& known = jobs_.at(job_id);
  const uint32_t deaths = known.record.deaths;
  const Duration pause =
      std::min(longest_pause, (deaths - deaths_to_run_alone) * pause_per_further_death);
  if (!known.record.out_of_memory && now - known.last_death >= pause) return "";
  return fmt::format("{} control nodes died while they drove this job; see their logs.", deaths);
}

bool Setbacks::has_passed_deadline(const std::string& job_id) const {
  const Known& known = jobs_.at(job_id);
  Duration limit = stall_limit_;
  if (known.waiting_for.ends_with(retries_are_held_back))
    limit += timing::longest_delay_after_deaths + timing::fault_outlasts_retry;
  return !known.waiting_for.empty() && std::cmp_greater_equal(known.record.stall_ms, limit / 1ms);
}

std::map<std::string, Error> Setbacks::verdicts() const {
  std::map<std::string, Error> verdicts;
  for (const auto& [id, known] : jobs_) {
    if (known.record.out_of_memory) {
      verdicts[id] = {Problem::failed,
                      fmt::format("{} control nodes died while they drove this job, the last of "
                                  "them with no other job and over its memory budget; ask for "
                                  "fewer regions or metrics, or choose a smaller --window.",
                                  known.record.deaths)};
    } else if (has_passed_deadline(id)) {
      verdicts[id] = {Problem::failed,
                      fmt::format("The job made no progress for {} s (job_stall_seconds); submit "
                                  "it again once this is mended: {}",
                                  stall_limit_ / 1s, known.waiting_for)};
    }
  }
  return verdicts;
}

}  // namespace patchcensus
