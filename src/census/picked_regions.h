// The option `region`, which keeps only some regions of a file or of a stored set.
#pragma once

#include "census/job.h"
#include "regions/layer.h"

namespace patchcensus {

[[nodiscard]] Option region_option();

[[nodiscard]] inline bool picks_regions(const Job& job) {
  return job.request.contains("region");
}

// Each once. Requires: the job picks regions.
[[nodiscard]] std::vector<std::string> names_picked_by(const Job& job);

// A layer whose regions can be found by name. Picking costs only as much as what is picked.
class RegionsByName {
 public:
  explicit RegionsByName(RegionLayer layer);

  // In the layer's order. A name that it lacks is bad input. Requires: the job picks regions.
  [[nodiscard]] Result<RegionLayer> picked_by(const Job& job) const;

 private:
  RegionLayer layer_;
  std::unordered_map<std::string, size_t> position_of_;
};

// All of the layer, unless the job picks regions.
[[nodiscard]] Result<RegionLayer> regions_picked_by(const Job& job, RegionLayer layer);

}  // namespace patchcensus
