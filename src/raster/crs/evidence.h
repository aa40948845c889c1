// All that a source says about where it lies, before any of it is believed.
//
// Files and Python's arrays both come this way, and georeference.h alone draws the conclusions.
// Python writes an array as a VRT, and copies its coordinates into that VRT's metadata as JSON.
#pragma once

#include <ogr_srs_api.h>
#include <optional>

#include "grid/rect.h"
#include "raster/advice.h"
#include "raster/crs/coordinates.h"
#include "raster/crs/georeference.h"
#include "raster/gdal.h"

namespace patchcensus {

struct Evidence {
  Shape shape;                            // As stored.
  OGRSpatialReferenceH crs = nullptr;     // It belongs to the source.
  std::optional<Geotransform> transform;  // As stored, or as GDAL worked it out.
  Coordinates coordinates;                // Empty unless the source is a labelled array.

  // The unit of x, which GDAL keeps when it converts a netCDF file, and even when it reprojects it.
  AxisUnit inherited_unit;

  // Whether the source may be located in a way that we cannot use, such as by control points.
  bool has_other_coordinates = false;

  // The file from which rasterio read an array. The array's coordinates are then only GDAL's.
  std::string read_by_gdal_from;

  // The user gave an array only its cell size.
  bool lacks_origin = false;

  // Holds `crs` if that is stated where GDAL does not look.
  Crs overlooked_crs;

  bool is_array = false;  // From Python.
  Remedies remedies = remedies_for_files();
};

// A CRS that is stated where GDAL does not look. A VRT of such maps then lacks it too. Its further
// members are opened only if the first has one.
[[nodiscard]] Result<Crs> overlooked_crs_of(GDALDatasetH dataset, int depth = 0);

[[nodiscard]] Result<Evidence> gather_evidence(GDALDatasetH dataset);

}  // namespace patchcensus
