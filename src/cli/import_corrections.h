// What `import --from` reads: corrected tiles and edits, as in edits/corrected_map.h.
#pragma once

#include <set>

#include "api/client.h"
#include "cli/raster_options.h"

namespace patchcensus {

struct OldMap : MapInfo {
  std::set<Code> classes;  // Empty unless it is an imported map.
};

// `reclass` is for the tiles. `edits` is a file's name, or empty. So is `tile_nodata`, unless it is
// "keep" or "erase".
[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_corrections(
    std::span<const RasterArgument> tiles, const Reclass& reclass, const std::string& edits,
    const std::string& tile_nodata, const OldMap& old_map);

// Where the cells of a cluster's map lie. `document` is what GET /v1/maps/NAME gave.
[[nodiscard]] Result<OldMap> grid_of_map(ApiClient& client, const Json& document);

}  // namespace patchcensus
