#include "control/scheduling/suspects.h"

namespace patchcensus {
namespace {

constexpr uint32_t deaths_to_run_alone = 2;
constexpr uint32_t deaths_alone_to_fail = 6;
constexpr Duration pause_per_death_alone = std::chrono::seconds(1);

void add(Deaths& sum, const Deaths& more) {
  sum.all += more.all;
  sum.alone += more.alone;
  sum.out_of_memory |= more.out_of_memory;
}

std::optional<Error> verdict_on(const Deaths& deaths) {
  if (deaths.out_of_memory) {
    return Error{Problem::failed,
                 fmt::format("{} control nodes died while they drove this job, the last of them "
                             "with no other job and with much memory in use; ask for fewer "
                             "regions or metrics, or choose a smaller --window.",
                             deaths.all)};
  }
  if (deaths.alone < deaths_alone_to_fail) return std::nullopt;
  return Error{Problem::failed,
               fmt::format("{} control nodes died while they drove this job, {} of them with no "
                           "other job; see their logs, and check whether they ran out of memory.",
                           deaths.all, deaths.alone)};
}

}  // namespace

void Suspects::observe(const LiveRecords& live, Instant now) {
  const auto* own_heartbeat = find_in(live.heartbeats, node_name_);
  if (!std::exchange(has_observed_, true) && own_heartbeat) count_own_death(own_heartbeat->record);
  std::erase_if(own_deaths_, [&](const auto& job) { return !live.pending.contains(job.first); });

  std::map<std::string, Deaths> sums = own_deaths_;
  for (const auto& [name, heartbeat] : live.heartbeats) {
    if (name == node_name_) continue;
    for (const auto& [id, deaths] : heartbeat.record.deaths) add(sums[id], deaths);
  }
  const auto before = std::exchange(suspects_, {});
  for (const auto& [id, deaths] : sums) {
    if (deaths.all < deaths_to_run_alone || !live.pending.contains(id)) continue;
    const bool is_known = before.contains(id) && before.at(id).deaths.all == deaths.all;
    suspects_[id] = {deaths, is_known ? before.at(id).learned : now};
  }
}

// Our first heartbeat replaces that one, so no death is counted twice.
void Suspects::count_own_death(const HeartbeatRecord& last_heartbeat) {
  own_deaths_ = last_heartbeat.deaths;
  for (const auto& [id, activity] : last_heartbeat.running) {
    const bool was_alone = last_heartbeat.isolating == id && last_heartbeat.running.size() == 1;
    add(own_deaths_[id], {1, was_alone ? 1U : 0U, was_alone && last_heartbeat.uses_much_memory});
  }
}

std::vector<std::string> Suspects::all() const {
  std::vector<std::string> ids;
  for (const auto& [id, suspect] : suspects_) ids.push_back(id);
  return ids;
}

bool Suspects::may_retry(const std::string& job_id, Instant now) const {
  const auto found = suspects_.find(job_id);
  if (found == suspects_.end()) return true;
  const auto& [deaths, learned] = found->second;
  return !verdict_on(deaths) && now - learned >= deaths.alone * pause_per_death_alone;
}

std::map<std::string, Error> Suspects::convicted() const {
  std::map<std::string, Error> verdicts;
  for (const auto& [id, suspect] : suspects_) {
    if (const auto error = verdict_on(suspect.deaths)) verdicts[id] = *error;
  }
  return verdicts;
}

}  // namespace patchcensus
