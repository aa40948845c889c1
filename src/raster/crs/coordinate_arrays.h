// Reads the coordinates of a netCDF or Zarr variable, through GDAL's multidimensional interface.
//
// GDAL's ordinary interface gives only its own conclusion from them. That may be a stale attribute,
// and it takes the last dimension for x whatever that is called.
#pragma once

#include "grid/rect.h"
#include "raster/crs/coordinates.h"
#include "raster/gdal.h"

namespace patchcensus {

// Whether it is a raster in one of those formats.
[[nodiscard]] bool has_coordinate_arrays(GDALDatasetH dataset);

// Whether the file gives the variable a signed type. Requires: has_coordinate_arrays(dataset).
[[nodiscard]] bool is_stored_signed(GDALDatasetH dataset);

// Whether the variable has that attribute, in a type for fractions.
[[nodiscard]] bool has_float_attribute(GDALDatasetH dataset, const char* name);

// The WKT of the grid mapping that a Zarr array names, as rioxarray writes it. GDAL 3.6 does not
// read that. Empty if there is none.
[[nodiscard]] std::string wkt_of_grid_mapping(GDALDatasetH dataset);

// Empty for other formats. Requires: `dataset` has passed through with_known_row_order().
[[nodiscard]] Result<Coordinates> read_coordinate_arrays(GDALDatasetH dataset);

// GDAL reverses the rows of some netCDF files to put north at the top, and does not say which. This
// opens such a file again, and tells GDAL to reverse them exactly if y ascends. Without
// coordinates, the rows stay as stored unless GDAL wrote them. Null if that fails.
// The result has its values as they are stored (valid_range.h).
[[nodiscard]] Dataset with_known_row_order(Dataset dataset);

// Whether it is a netCDF file without coordinates, whose rows GDAL alone would reverse.
[[nodiscard]] bool is_turned_over_by_gdal(GDALDatasetH dataset);

// Whether GDAL would put the rows in that order by itself. It looks at y only if that has a unit.
[[nodiscard]] bool gdal_knows_row_order(GDALDatasetH dataset);

// Reads a band's cells from its variable, as they are stored. GDAL cannot read them as a raster if
// they are marked _Unsigned in netCDF-4. The rows come as from with_known_row_order().
[[nodiscard]] bool read_from_variable(GDALRasterBandH band, const Rect& rect, uint8_t* values);

}  // namespace patchcensus
