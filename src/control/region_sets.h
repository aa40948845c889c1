// Sets of regions that have a name, so that many jobs on any maps can share one upload. A set is
// its GeoJSON as it was sent, or its pages, in the folder of an upload that its record has taken
// over.
#pragma once

#include "control/name_change.h"
#include "regions/paged_set.h"

namespace patchcensus {

// Whether the set may take its name, and fits within the ceilings.
[[nodiscard]] Result<> check_room_for_region_set(const LiveRecords& live, const Caller& caller,
                                                 const RegionSetRecord& set, bool overwrite);

// These block. A set in pages is read as GeoJSON only if it is not too large.
[[nodiscard]] Result<> write_region_set(Store& store, const std::string& upload_id,
                                        std::string_view geojson);
[[nodiscard]] Result<std::string> read_region_set(Store& store, const RegionSetRecord& set,
                                                  const Reserve& reserve = reserve_nothing);
[[nodiscard]] Result<PagedSet> read_directory(Store& store, const RegionSetRecord& set);
[[nodiscard]] Result<RegionLayer> read_all_pages(Store& store, const RegionSetRecord& set,
                                                 const Reserve& reserve);

// A large set that was sent as GeoJSON is in pages too, by its default field, so that regions can
// be picked without parsing it. Those pages only save time, and may be missing.
[[nodiscard]] Result<PagedSet> read_directory_beside_geojson(Store& store,
                                                             const RegionSetRecord& set);

// For a directory that a client has sent, after its pages. Returns the bytes of the whole set.
[[nodiscard]] Result<uint64_t> write_directory(Store& store, const std::string& upload_id,
                                               std::string_view directory);

// A set that replaces a private one is private too, and keeps its owner.
// Requires: the set has been written to its upload, which is the caller's.
void enter_region_set(Context& context, const NameChange& change, const RegionSetRecord& set,
                      bool overwrite, const Reply<Revision>& reply);

// Jobs keep the polygons that they were given.
// Gives the refusal, unless this is the repeat of a request that succeeded.
void refuse_region_set(Context& context, const NameChange& change, const RegionSetRecord& set,
                       const Error& refusal, const Reply<Revision>& reply);

void delete_region_set(Context& context, const NameChange& change, const std::string& name,
                       const Reply<Revision>& reply);

[[nodiscard]] std::string key_of_directory_beside(const std::string& upload_id);

// Blocks. It goes by the stored object, since `is_paged` is lost if 0.3.0 has rewritten the record.
[[nodiscard]] Result<std::optional<PagedSet>> read_directory_if_paged(Store& store,
                                                                      const RegionSetRecord& set);

}  // namespace patchcensus
