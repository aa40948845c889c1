// Sets of regions that have a name, so that many jobs on any maps can share one upload. A set is
// its GeoJSON as it was sent, in the folder of an upload that its record has taken over.
#pragma once

#include "control/name_change.h"

namespace patchcensus {

[[nodiscard]] Result<Stored<RegionSetRecord>> find_region_set(const LiveRecords& live,
                                                              const std::string& name);

// Whether the set may take its name, and fits within the ceilings.
[[nodiscard]] Result<> check_room_for_region_set(const LiveRecords& live, const Caller& caller,
                                                 const RegionSetRecord& set, bool overwrite);

// These two block.
[[nodiscard]] Result<> write_region_set(Store& store, const std::string& upload_id,
                                        std::string_view geojson);
[[nodiscard]] Result<std::string> read_region_set(Store& store, const RegionSetRecord& set);

// Requires: the set has been written to its upload, which is the caller's.
void enter_region_set(Context& context, const NameChange& change, const RegionSetRecord& set,
                      bool overwrite, const Reply<Revision>& reply);

// Jobs keep the polygons that they were given.
// Gives the refusal, unless this is the repeat of a request that succeeded.
void refuse_region_set(Context& context, const NameChange& change, const RegionSetRecord& set,
                       const Error& refusal, const Reply<Revision>& reply);

void delete_region_set(Context& context, const NameChange& change, const std::string& name,
                       const Reply<Revision>& reply);

}  // namespace patchcensus
