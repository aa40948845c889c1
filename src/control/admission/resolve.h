// Finds the maps that a request names. Jobs and queries both begin here, and it changes nothing.
#pragma once

#include "analyses/analysis.h"
#include "census/edit_options.h"
#include "control/visible.h"

namespace patchcensus {

// The GeoJSON of a request's edits and barriers, by the option's name. The request has its hash.
using SentShapes = std::map<std::string, std::shared_ptr<const std::string>>;

struct FoundOverlay {
  Stored<MapRecord> map;
  OverlayChoice asked;
};

// Those that the job names. Its rules then also drop the no-data of those maps' saved legends.
[[nodiscard]] Result<std::vector<FoundOverlay>> find_overlays(const Visible& live, Job& job);

struct Resolved {
  Job job;                              // Not yet fitted to any map.
  std::vector<Stored<MapRecord>> maps;  // At least one.
  bool has_layers = false;              // If so, the job is done for each map (census/layers.h).
  std::string request;                  // As an Order has it, with the maps' legends.
  bool names_a_legend = false;          // If so, it takes none of those.

  // What else it reads. `request` ends with their versions, after a newline.
  std::vector<FoundOverlay> overlays;
  std::map<std::string, RegionSetRecord> shape_sets;  // By the option's name.

  // How often the job is done, and the maps that it reads each time.
  [[nodiscard]] size_t layer_count() const { return has_layers ? maps.size() : 1; }
  [[nodiscard]] size_t maps_per_layer() const { return has_layers ? 1 : maps.size(); }

  // Whether every name still stands for the same version.
  [[nodiscard]] bool is_current(const LiveRecords& live) const;
};

// The request's "raster" is a map's name, a pattern such as "brazil_*", or a list of those.
[[nodiscard]] Result<Resolved> resolve(const Visible& live, Json request);

// Removes the field, leaving what another reader is to judge.
[[nodiscard]] Result<std::string> take_map_name(Json& request, const std::string& field);

[[nodiscard]] tl::unexpected<Error> lacks_regions();

// How much work one layer is.
struct Extent {
  Cost cost;
  uint64_t cells = 0;  // In its window, or in the boxes of its regions.
  uint64_t tiles = 0;  // As the option `tile` makes them.
  uint64_t regions = 0;
};

struct PolygonCount {
  uint64_t regions = 0;
  uint64_t covered_cells = 0;
};

// Fits the job to its maps (fit_job), and refuses one that no cluster should try.
[[nodiscard]] Result<Extent> fit_and_measure(Job& job, std::span<const MapInfo> maps,
                                             const std::optional<PolygonCount>& polygons);

// Says which map an error is about, if there are several.
[[nodiscard]] Error about_layer(const Resolved& resolved, size_t layer, Error error);

// The job's tiles, and as many as its regions' reports are worth.
[[nodiscard]] uint64_t tiles_of_work(const Extent& extent);

}  // namespace patchcensus
