// A folder of GeoTIFF tiles, or an S3 prefix, as one map.
//
// Each tile is read as it would be alone, with its no-data value and its mask, and is opened only
// when its cells are needed. CellSource::check_unchanged lists the folder again.
#pragma once

#include "raster/tiles/tile_headers.h"

namespace patchcensus {

// Requires: it is called inside Snapshot::run.
[[nodiscard]] bool is_folder_of_tiles(const std::string& path);

// A raster or a folder of tiles, as a user names it. This serves every role, from a map to zones.
[[nodiscard]] Result<std::unique_ptr<CellSource>> open_files(const std::string& path,
                                                             const RasterOptions& options);

// Opens no tile. Requires: `headers` were read from this folder, with the same options.
[[nodiscard]] Result<std::unique_ptr<CellSource>> open_tile_set(
    const std::shared_ptr<Snapshot>& folder, const TileHeaders& headers);

// Its first step, as in open_raster.h.
[[nodiscard]] Result<StoredRaster> open_stored_tiles(std::shared_ptr<Snapshot> folder,
                                                     const TileHeaders& headers);

}  // namespace patchcensus
