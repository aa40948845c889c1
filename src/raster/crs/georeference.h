// Where a raster lies. This is the one place that interprets that, for files and Python's arrays.
//
// Coordinates outrank a stored geotransform. Facts that contradict each other are refused. Where a
// fact is missing, the map gets a warning that asks for it.
#pragma once

#include <ogr_srs_api.h>
#include <memory>

#include "grid/map_info.h"
#include "raster/crs/declared_grid.h"
#include "raster/crs/stated_unit.h"
#include "raster/gdal.h"

namespace patchcensus {

struct ReleaseCrs {
  void operator()(OGRSpatialReferenceH crs) const { GDAL(OSRRelease)(crs); }
};
using Crs = std::unique_ptr<void, ReleaseCrs>;

[[nodiscard]] std::string wkt_of(OGRSpatialReferenceH crs);

// Refuses NaN and infinity, and a corner such as 3.4e38, which some programs write for "none".
[[nodiscard]] Result<> check_transform(const Geotransform& transform, std::string_view subject);

struct Georeference {
  MapInfo map;                 // Its shape and place, without anything about its classes.
  bool is_transposed = false;  // If so, the dataset's rows are the columns of `map`.
};

// Requires: `dataset` has passed through with_known_row_order().
[[nodiscard]] Result<Georeference> read_georeference(GDALDatasetH dataset,
                                                     const DeclaredGrid& declared);

// How GDAL alone places a netCDF or Zarr array, as it does for rasterio and beneath a VRT.
enum class GdalsPlacement : uint8_t {
  right,        // Or the dataset is in another format.
  wrong,        // The array's coordinates say otherwise.
  missing,      // GDAL has not understood them.
  unconfirmed,  // There are none.
  upside_down,  // There are none, and GDAL reverses the rows.
};
[[nodiscard]] Result<GdalsPlacement> judge_gdals_placement(GDALDatasetH dataset);

// About the unit of the geotransform that GDAL gives the dataset, for a reader that takes only that
// and the CRS: a VRT, or a folder of tiles.
[[nodiscard]] Result<std::optional<UnitDoubt>> doubt_about_gdals_unit(GDALDatasetH dataset);

// Like read_georeference, for a grid that no one file describes. `crs_wkt` may be empty.
[[nodiscard]] Georeference describe_grid(Shape shape, const Geotransform& transform,
                                         const std::string& crs_wkt);
[[nodiscard]] Result<Georeference> describe_grid(Shape shape, const Geotransform& transform,
                                                 const std::string& crs_wkt,
                                                 const DeclaredGrid& declared);

// With x before y, as in a geotransform. Null unless `text` is WKT, or a code such as "EPSG:5070".
// It may be a stranger's, and GDAL would take other text for a file to read or a URL to fetch.
// WKT that names a file gives null too.
[[nodiscard]] Crs crs_from(const std::string& text);

// The short form that proj4js reads far more reliably than WKT. Empty if the CRS has none.
[[nodiscard]] Result<std::string> proj_string_of(const std::string& crs_wkt);

}  // namespace patchcensus
