// The names and colours of a raster's classes.
#pragma once

#include "grid/map_info.h"
#include "raster/gdal.h"

namespace patchcensus {

// From the band's attribute table or a local .vat.dbf, category names, colour table and CLASS_n
// metadata.
[[nodiscard]] Legend read_legend(GDALRasterBandH band);

// Names go in twice. GIS programs show category names, but a GeoTIFF keeps those in a side file,
// which is easily left behind; CLASS_n metadata stays inside. Requires: a band of bytes.
void write_legend(const Legend& legend, GDALRasterBandH band);

}  // namespace patchcensus
