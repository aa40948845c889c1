#include "control/indexes/declared_sets.h"

#include "analyses/regions/region_attachments.h"
#include "control/indexes/listing.h"

namespace patchcensus {

const RegionSetRecord* present_set(const LiveRecords& live, const DeclaredSet& set) {
  const auto* found = find_in(live.region_sets, set.name);
  if (found == nullptr) return nullptr;
  return !found->record.is_private || found->record.owner == set.private_to ? &found->record
                                                                            : nullptr;
}

// With one metric, no limit on a result's size refuses the set.
Result<Placing> placing_of(const LiveRecords& live, const BoundMap& map, const DeclaredSet& set) {
  if (still_named(live, map) == nullptr || present_set(live, set) == nullptr)
    return fail(Problem::not_found, "The map or the set has gone.");
  const Caller cluster{.user = cluster_user, .role = Role::admin};
  return placing_for({live, cluster},
                     {{"raster", map.name},
                      {"regions", set.name},
                      {"region_field", set.field},
                      {"metrics", Json::array({"np"})}},
                     nullptr, std::nullopt);
}

Error about_set(const DeclaredSet& set, const BoundMap& map, const JobRecord& job, Error error) {
  const bool may_know =
      set.private_to.empty() || set.private_to == job.user || job.is_by_admin || job.is_automatic();
  error.message = may_know ? fmt::format("The regions {} get no tables on the map {}: {}", set.name,
                                         map.name, error.message)
                           : fmt::format("A private set gets no tables on the map {}.", map.name);
  return error;
}

// A key holds the checksum of its regions, so the maps of one grid share one object.
Result<std::string> PlacedSets::key_for(const Placing& placing) {
  const auto reserve = [this](uint64_t bytes) -> Result<> {
    if (bytes <= most_bytes_) return {};
    return fail(Problem::bad_input,
                "They need over half of request_memory_bytes; declare a set of fewer vertices.");
  };
  TRY_ASSIGN(const auto placed, placer_.place(placing, reserve));
  return store_region_set(store_, folder_, *placed.front().regions);
}

}  // namespace patchcensus
