// How polygons travel down the tree of tasks.
//
// Only the root holds all of a job's polygons. Each lead attaches to each of its parts the subset
// that the part needs, so no worker reads the job's own object, and a vertex travels about once on
// each level. A subset goes to the store instead, and the attachment names it, if it is too large
// for its lead to hold and send, or if it is for a lead and not small.
#pragma once

#include "base/reserve.h"
#include "exec/plan.h"
#include "grid/frame.h"
#include "regions/paged_set.h"
#include "regions/region_set.h"
#include "store/store.h"

namespace patchcensus {

// Returns their key, which holds their checksum, and says if they lie on a map that is read
// transposed (packed/packed_map.h). It also holds the `label` of that map's grid.
[[nodiscard]] Result<std::string> store_region_set(Store& store, const std::string& folder,
                                                   const RegionSet& set, bool is_transposed = false,
                                                   const std::string& label = "");
[[nodiscard]] std::string label_of_grid(const MapInfo& map);
[[nodiscard]] bool has_label_of_grid(const std::string& key);

// A job with a table of regions has the directory of its pages in their place.
[[nodiscard]] Result<std::string> store_directory(Store& store, const std::string& folder,
                                                  const PagedSet& set);
[[nodiscard]] Result<PagedSet> fetch_directory(Store& store, const std::string& key);

// A job's own polygons go when it ends, so its result's folder gets a copy under the same name.
[[nodiscard]] Result<> copy_region_set(Store& store, const std::string& key,
                                       const std::string& folder);
[[nodiscard]] std::string key_of_copy(const std::string& key, const std::string& folder);

// By one listing.
[[nodiscard]] Result<> check_slices_are_present(Store& store, const std::string& key);

// Reads them, and compares their checksum.
[[nodiscard]] Result<> check_region_set(Store& store, const std::string& key);

[[nodiscard]] Result<RegionSet> fetch_region_set(Store& store, const std::string& key,
                                                 const Rect& window,
                                                 const Reserve& reserve = reserve_nothing);

// The same for a job on `map`, if they were placed on a map that is read transposed. Version 0.2.0
// placed them on its cells as they are stored.
[[nodiscard]] Result<RegionSet> fetch_transposed_region_set(
    Store& store, const std::string& key, const MapInfo& map, const Rect& window,
    const Reserve& reserve = reserve_nothing);

// How many bytes these parts may carry together, which their lead holds until they are done.
[[nodiscard]] size_t attachment_budget(const RegionSet& set, const std::vector<Part>& parts);

// One for each part. `frame` is the job's, over the whole map. Subsets that do not fit the budget
// are written to `folder`.
[[nodiscard]] Result<std::vector<std::string>> attach_regions(const RegionSet& set,
                                                              const Frame& frame,
                                                              const std::vector<Part>& parts,
                                                              size_t budget_bytes, Store& store,
                                                              const std::string& folder);

// For a query, which stores nothing: all of them travel with their tasks.
[[nodiscard]] std::vector<std::string> attach_regions(const RegionSet& set, const Frame& frame,
                                                      const std::vector<Part>& parts);

// For a task that is all of its job.
[[nodiscard]] std::string attach_whole_set(const RegionSet& set);

[[nodiscard]] Result<RegionSet> attached_regions(std::string_view attachment, const Rect& window,
                                                 Store& store, const std::string& folder);

// For a whole set that was placed for another job, or by an earlier version. That may have measured
// its buffers on the map where this job does on the ground, or the other way round.
[[nodiscard]] Result<RegionSet> with_buffers_measured_on(const MapInfo& map, const Rect& window,
                                                         RegionSet set);

}  // namespace patchcensus
