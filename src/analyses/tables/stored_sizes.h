// `mesh_cbc` from the whole sizes that are stored for each pack's rim. A region's patches are then
// followed no further than that, so a query needs no pass over the rest of the map.
//
// Only queries use them. If they are lost meanwhile, one task follows its patches to their ends,
// which a job's pass over the map does far sooner.
#pragma once

#include "analyses/inputs.h"
#include "census/whole_sizes.h"
#include "packed/packed_map.h"

namespace patchcensus::tables {

// Whether a map with these classes and declared legends has them for such a job, once it has
// tables. Requires: the job is fitted to the map.
[[nodiscard]] bool expects_stored_sizes(const Job& job, const MapInfo& map,
                                        std::span<const Code> classes,
                                        std::span<const std::string> declared);

// It reads the head.
[[nodiscard]] bool has_stored_sizes(const Inputs& inputs);

// Of the regions' cells in `leaf`. They are right whatever the tables lack.
// Requires: has_stored_sizes has held for the job.
[[nodiscard]] Result<WholeSums> sum_by_stored_sizes(const Inputs& inputs, const Rect& leaf,
                                                    std::span<const PlacedPolygon> near,
                                                    const std::function<bool()>& abandoned);

// Brings what all the layers of a whole query need into the cache, in two round trips.
// `derived` has the indexes of each map. A map may be null.
void fetch_sizes_ahead(const Inputs& first, std::span<const std::shared_ptr<const PackedMap>> maps,
                       std::span<const std::vector<Derived>> derived);

}  // namespace patchcensus::tables
