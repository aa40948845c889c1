// Makes a layer of a table that has none of its own geometry, such as a list of field sites.
#pragma once

#include <ogr_srs_api.h>

#include "raster/text_table.h"

namespace patchcensus {

// The dataset is in memory, and has one layer. Places come from columns of longitude and latitude,
// or else of x and y, or of WKT. `crs` is that of a .prj file beside the table, or null. An error
// is the rest of a sentence that begins with the file's name.
[[nodiscard]] Result<Dataset> layer_of_sites(TextTable table, OGRSpatialReferenceH crs);

}  // namespace patchcensus
