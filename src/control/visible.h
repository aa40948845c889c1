// What one caller may see of the cluster's maps, sets of regions and jobs. Whatever a request names
// is looked up through this, and what its caller may not see is reported as if it did not exist.
#pragma once

#include <vector>

#include "control/tokens.h"

namespace patchcensus {

[[nodiscard]] bool may_see(const Caller& caller, const RegionSetRecord& set);
[[nodiscard]] bool may_see(const Caller& caller, const JobRecord& job);

class Visible {
 public:
  Visible(const LiveRecords& live, const Caller& caller) : live_(live), caller_(caller) {}

  // By name. A star in the pattern stands for any text.
  [[nodiscard]] std::vector<const Stored<MapRecord>*> maps(const std::string& pattern) const;
  [[nodiscard]] std::vector<const Stored<RegionSetRecord>*> region_sets() const;

  // Even one that cannot be used yet, which find_map refuses.
  [[nodiscard]] Result<Stored<MapRecord>> map(const std::string& name) const;
  [[nodiscard]] Result<Stored<RegionSetRecord>> region_set(const std::string& name) const;

 private:
  const LiveRecords& live_;
  const Caller& caller_;
};

// All accounts share the workers' caches and summaries. So the counts of what a census has read or
// reused show where others have asked, and only an admin's `run` keeps them.
void hide_use_of_caches(Json& run, const Json& request);

}  // namespace patchcensus
