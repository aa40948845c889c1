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

// The text of the VRT at `path`, as GDAL is given it. Its remote members have our prefix. In place
// of such a mosaic, which GDAL would read with its own driver, it names our VRT.
[[nodiscard]] std::string with_our_paths(std::string_view vrt, const std::string& path);

// Whether `path` is that of one of our VRTs.
[[nodiscard]] bool stands_in_for_a_mosaic(const std::string& path);

// The name by which the user knows a member, which may be one of those.
[[nodiscard]] std::string shown_name_of(const std::string& member);

// Refuses a member that is such a mosaic, although no VRT stands in for it.
[[nodiscard]] Result<> check_is_no_other_mosaic(GDALDatasetH member, const std::string& path);

}  // namespace patchcensus
