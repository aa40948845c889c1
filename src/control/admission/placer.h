// Moves a request's polygons into the cell coordinates of its maps, once for each grid.
//
// That is the only step of a census that may need GDAL, in a sandbox. Whoever computes
// the census reads the same numbers, whatever its own PROJ would have made of them.
#pragma once

#include "base/recent.h"
#include "census/picked_regions.h"
#include "control/admission/earlier_regions.h"
#include "control/admission/resolve.h"
#include "regions/paged_set.h"

namespace patchcensus {

// A JSON object that has been checked.
using SharedGeoJson = std::shared_ptr<const std::string>;

// A request, and where its polygons come from, if it has any.
struct Placing {
  Resolved resolved;
  SharedGeoJson geojson;
  std::optional<JobRecord> earlier;  // The job whose regions the request names.
  RegionSetRecord set;
  std::optional<MapRecord> zones;
  SentShapes shapes;
  std::function<void()> before_reading;  // If set, a pick calls it before it waits for the store.

  [[nodiscard]] bool has_polygons() const {
    return geojson || earlier || zones || !set.name.empty();
  }

  // Whether any of its shapes come from a private set.
  [[nodiscard]] bool is_private() const;

  // The version of each mask, map of zones and set that it names, by "maps/NAME" or "regions/NAME".
  [[nodiscard]] std::map<std::string, std::string> inputs() const;

  // If not, whatever went wrong in reading its maps or its set may be no damage, but their removal.
  [[nodiscard]] bool is_current(const LiveRecords& live) const;
};

// Unlike its revision, this is the same after a stay in the trash.
[[nodiscard]] std::string version_of(const RegionSetRecord& set);

// Gives a request that has polygons the usual "region_field", unless it has one.
void name_region_field(Json& request);

[[nodiscard]] Result<Placing> placing_for(const Visible& live, Json request, SharedGeoJson geojson,
                                          std::optional<JobRecord> earlier);

struct PlacedMap {
  std::shared_ptr<const MapFacts> facts;
  std::shared_ptr<const RegionSet> regions;  // Maps on one grid share them. Null without polygons.
  std::shared_ptr<const std::string> request_tail;  // All share it. Null unless cells change.
};

// For many threads at once. It remembers what it has read of the latest maps and sets.
class Placer {
 public:
  explicit Placer(Store& store) : store_(store) {}

  // One for each of the request's maps. This blocks.
  [[nodiscard]] Result<std::vector<PlacedMap>> place(const Placing& placing,
                                                     const Reserve& reserve);

  // For a job with a table of regions, whose polygons place() leaves to the workers. Those that are
  // not in pages yet are written to `folder`. `map` is the first.
  [[nodiscard]] Result<PagedSet> pages_for(const Placing& placing, MapInfo map, Store& store,
                                           const std::string& folder, const Reserve& reserve);

 private:
  void read_manifests_ahead(const Resolved& resolved);
  Result<std::shared_ptr<const PagedSet>> directory_for(const Placing& placing);
  std::optional<RegionLayer> pick_beside_geojson(const Placing& placing, const Reserve& reserve);
  Result<std::shared_ptr<const std::string>> text_of(const RegionSetRecord& set);
  Result<RegionLayer> layer_for(const Placing& placing, const Reserve& reserve);
  Result<RegionSet> place_on(const MapFacts& map, const MapRecord& record, const Job& job,
                             const MapInfo& first_map, const Placing& placing,
                             const Reserve& reserve);

  Store& store_;
  Recent<MapFacts> maps_{10'000, 64 << 20};     // As many as a cluster may have.
  Recent<RegionsByName> sets_{256, 256 << 20};  // Those that requests have picked from.
  Recent<std::string> texts_{256, 128 << 20};   // Of sets.
  Recent<RegionLayer> whole_paged_sets_{16, 128 << 20};
  Recent<RegionLayer> zones_{16, 128 << 20};
  PageCache paged_;
  std::timed_mutex parsing_a_set_;
};

}  // namespace patchcensus
