// What each of GDAL's vector formats can hold. Most drivers drop the rest without an error.
#pragma once

#include <ogr_srs_api.h>
#include <string>
#include <vector>

#include "grid/map_info.h"
#include "raster/crs/georeference.h"
#include "raster/gdal.h"
#include "raster/vector/field_tallies.h"

namespace patchcensus {

struct LayerForm {
  std::vector<const char*> options;  // For GDALDatasetCreateLayer, with a null at the end.
  bool is_in_wgs84 = false;          // If so, the driver transforms each vertex.
  bool keeps_every_value = false;    // If so, the fields need not be read back.
};

// Here and below, `crs` is null if the map has no place on the Earth.
[[nodiscard]] LayerForm layer_form(GDALDriverH driver, OGRSpatialReferenceH crs, bool is_empty);

// The GeoPackage driver gives a UTM zone that has no code the code of that zone in metres, whatever
// its unit and axes. This then gives a copy with a private code, and otherwise a plain copy.
[[nodiscard]] Crs crs_for_geopackage(OGRSpatialReferenceH crs);

// A shapefile's .prj is in Esri's dialect, which has no words for a datum's shift or for some
// parameters. If the finished layer would lie elsewhere for that, this writes GDAL's dialect there.
void complete_prj(const std::string& path, const MapInfo& map, OGRSpatialReferenceH crs);

// Reads a finished layer back, and says what it has lost, such as "the map's CRS". Empty if
// nothing.
[[nodiscard]] std::string loss_in_layer(const std::string& path, GDALDriverH driver,
                                        const MapInfo& map, OGRSpatialReferenceH crs, int64_t rows,
                                        const std::optional<FieldTallies>& written);

}  // namespace patchcensus
