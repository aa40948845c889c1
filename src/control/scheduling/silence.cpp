#include "control/scheduling/silence.h"

#include <algorithm>

namespace patchcensus {

void Silence::observe(const LiveRecords& live, Instant now) {
  const Duration step = std::min(now - std::exchange(last_observed_, now), longest_step_);
  WatchList drivers;
  WatchList jobs;
  for (const auto& [id, job] : live.pending) {
    const auto* heartbeat = find_in(live.heartbeats, job.record.driver);
    jobs[id].last_write = std::max(job.revision, heartbeat ? heartbeat->revision : absent);
    Revision& of_driver = drivers[job.record.driver].last_write;
    of_driver = std::max(of_driver, jobs[id].last_write);
  }
  const auto carry_over = [step](const WatchList& old, WatchList fresh) {
    for (auto& [name, watched] : fresh) {
      const auto before = old.find(name);
      if (before != old.end() && watched.last_write <= before->second.last_write) {
        watched = {before->second.last_write, before->second.silent_for + step};
      }
    }
    return fresh;
  };
  drivers_ = carry_over(drivers_, std::move(drivers));
  jobs_ = carry_over(jobs_, std::move(jobs));
}

Duration Silence::of(const JobRecord& job) const {
  const auto silence_in = [](const WatchList& list, const std::string& name) {
    const auto found = list.find(name);
    return found == list.end() ? Duration{} : found->second.silent_for;
  };
  return std::max(silence_in(drivers_, job.driver),
                  silence_in(jobs_, job.id) - longest_without_heartbeat);
}

}  // namespace patchcensus
