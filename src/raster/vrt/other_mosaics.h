// GDAL's other mosaics: a tile index (GTI), and a collection of STAC items.
//
// Their drivers fill gaps with zeros, hide one tile's class as another's no-data, and fetch tiles
// past our file system. So each becomes a VRT in memory, for which all our checks hold.
#pragma once

#include <string>

#include "raster/gdal.h"

namespace patchcensus {

// Opens `path` with any driver. A mosaic of those kinds is returned as a VRT. Null if GDAL cannot
// open it, and the caller's ErrorTrap then has the reason.
[[nodiscard]] Result<Dataset> open_with_any_driver(const std::string& path);

// Beneath a VRT, GDAL would read such a mosaic with its own driver. This gives the path of the VRT
// to name there instead. Empty if the member `name`, within `folder`, is no such mosaic.
[[nodiscard]] std::string vrt_for_other_mosaic(const std::string& name, const std::string& folder = "");

// Refuses a member that is such a mosaic, although no VRT stands in for it.
[[nodiscard]] Result<> check_is_no_other_mosaic(GDALDatasetH member, const std::string& path);

}  // namespace patchcensus
