// The CRS in the metadata that ArcGIS keeps beside a GeoTIFF, as map.tif.xml or map.xml.
//
// Only newer versions of GDAL read it, only under the second name, and never in a worker. We read
// it ourselves, so that a map has the same areas wherever it is counted.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// Such as "EPSG:2263". Empty if there is none.
[[nodiscard]] Result<std::string> crs_in_arcgis_metadata(GDALDatasetH dataset);

}  // namespace patchcensus
