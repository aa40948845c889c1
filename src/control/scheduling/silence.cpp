#include "control/scheduling/silence.h"

#include <algorithm>

namespace patchcensus {

void Silence::observe(const LiveRecords& live, Instant now) {
  const Duration step = std::min(now - std::exchange(last_observed_, now), longest_step_);
  std::map<std::string, Watched> drivers;
  for (const auto& [id, job] : live.pending) {
    Revision& last_write = drivers[job.record.driver].last_write;
    last_write = std::max(last_write, job.revision);
  }
  for (auto& [name, driver] : drivers) {
    if (const auto* heartbeat = find_in(live.heartbeats, name)) {
      driver.last_write = std::max(driver.last_write, heartbeat->revision);
    }
    const auto before = drivers_.find(name);
    if (before != drivers_.end() && driver.last_write <= before->second.last_write) {
      driver = {before->second.last_write, before->second.silent_for + step};
    }
  }
  drivers_ = std::move(drivers);
}

Duration Silence::of(const std::string& driver) const {
  const auto found = drivers_.find(driver);
  return found == drivers_.end() ? Duration{} : found->second.silent_for;
}

}  // namespace patchcensus
