// Where a raster lies, how large its cells are on the ground, and how far to trust that size.
#pragma once

#include <ogr_srs_api.h>
#include <memory>

#include "grid/map_info.h"
#include "raster/gdal.h"

namespace patchcensus {

struct ReleaseCrs {
  void operator()(OGRSpatialReferenceH crs) const { GDAL(OSRRelease)(crs); }
};
using Crs = std::unique_ptr<void, ReleaseCrs>;

[[nodiscard]] std::string wkt_of(OGRSpatialReferenceH crs);

// Everything but the legend.
[[nodiscard]] MapInfo read_georeference(GDALDatasetH dataset);

// The same for a grid that no one file describes. `crs_wkt` may be empty.
[[nodiscard]] MapInfo describe_grid(Shape shape, const Geotransform& transform,
                                    const std::string& crs_wkt);

// With x before y, as in a geotransform. Null unless `text` is WKT, or a code such as "EPSG:5070".
// It may be a stranger's, and GDAL would take other text for a file to read or a URL to fetch.
// WKT that names a file gives null too.
[[nodiscard]] Crs crs_from(const std::string& text);

}  // namespace patchcensus
