// The CRS in the metadata that ArcGIS keeps beside a GeoTIFF, as map.tif.xml or map.xml.
//
// Only newer versions of GDAL read it, only under the second name, and never in a worker. We read
// it ourselves, so that a map has the same areas wherever it is counted.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// Such as "EPSG:2263". Empty if there is none, or if the dataset is not the snapshot's own source.
[[nodiscard]] Result<std::string> crs_in_arcgis_metadata(GDALDatasetH dataset);

// The same for any GeoTIFF of the user's own. `name` may have a prefix, such as vrt://.
[[nodiscard]] std::string crs_in_arcgis_metadata_of(const std::string& name);

}  // namespace patchcensus
