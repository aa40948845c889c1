// The rasters beneath a VRT. GDAL reads those by its own rules, so where ours differ for a file
// that is named directly, the VRT is refused or gets a warning.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "raster/read_checks.h"
#include "raster/vrt/mosaic.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {

// Those that the VRT itself names, except GeoTIFFs. A mosaic may have thousands of those, so they
// are not opened: a local one is known by its first bytes, and any other by its name. Those in an
// archive are listed all the same, since their checksums must be compared.
[[nodiscard]] std::set<std::string> sources_but_geotiffs(GDALDatasetH dataset, const Xml& vrt);

// At any depth. What need not be checked before its cells are read is left to `checks`. `members`
// are what read_mosaic gives for the band, which need not belong to a VRT.
[[nodiscard]] Result<> check_sources(GDALRasterBandH band, const MaybeMosaic& members,
                                     ReadChecks& checks, std::vector<std::string>& warnings);

}  // namespace patchcensus
