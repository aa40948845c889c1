// What `import --from` reads: corrected tiles and edits, as in edits/corrected_map.h.
#pragma once

#include <set>

#include "census/edit_options.h"
#include "cli/raster_options.h"
#include "client/client.h"

namespace patchcensus {

struct OldMap : MapInfo {
  std::set<Code> classes;  // Empty unless it is an imported map.
};

struct GivenCorrections {
  std::vector<RasterArgument> tiles;
  Reclass reclass;                      // For the tiles.
  std::string tile_nodata;              // Empty, "keep" or "erase".
  std::vector<OverlayChoice> overlays;  // With their cells.
  std::string edits;                    // A file's name, or empty.
};

[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_corrections(
    const GivenCorrections& given, const OldMap& old_map);

// Where the cells of a cluster's map lie. `document` is what GET /v1/maps/NAME gave.
[[nodiscard]] Result<OldMap> grid_of_map(ApiClient& client, const Json& document);

}  // namespace patchcensus
