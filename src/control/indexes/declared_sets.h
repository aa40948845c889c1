// Places the sets of regions that were declared for a map, for the builder of its tables.
//
// A query's polygons are placed by the same code, so a table is found again by its region's
// outline.
#pragma once

#include "control/admission/placer.h"
#include "control/settings.h"

namespace patchcensus {

// Null if it is gone, or has become private to someone else than it was declared for.
[[nodiscard]] const RegionSetRecord* present_set(const LiveRecords& live, const DeclaredSet& set);

// Problem::not_found unless both are still there.
[[nodiscard]] Result<Placing> placing_of(const LiveRecords& live, const BoundMap& map,
                                         const DeclaredSet& set);

// Why the set could not be placed, as far as the job's user may know.
[[nodiscard]] Error about_set(const DeclaredSet& set, const BoundMap& map, const JobRecord& job,
                              Error error);

// Of one attempt at a job.
class PlacedSets {
 public:
  PlacedSets(Store& store, std::string folder, const ControlSettings& settings)
      : store_(store),
        folder_(std::move(folder)),
        most_bytes_(settings.request_memory_bytes / 2),
        placer_(store) {}

  // For fetch_region_set. It blocks. Problem::bad_input if no job could use the set on that map.
  [[nodiscard]] Result<std::string> key_for(const Placing& placing);

 private:
  Store& store_;
  std::string folder_;
  uint64_t most_bytes_;
  Placer placer_;
};

}  // namespace patchcensus
