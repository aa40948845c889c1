// What a netCDF or Zarr variable says about its own values: their sign, and which are valid.
//
// GDAL applies the valid range before it looks at `_Unsigned`, and then finds every cell of a map
// with classes above 127 invalid. It also overlooks a lone `valid_min` or `valid_max`. So we have
// GDAL read the values as they are stored, and apply both ourselves. In Zarr it heeds neither.
#pragma once

#include <cmath>
#include <optional>

#include "raster/gdal.h"

namespace patchcensus {

struct ValidRange {
  double least = -INFINITY;
  double greatest = INFINITY;

  [[nodiscard]] bool excludes(double value) const { return value < least || value > greatest; }
  bool operator==(const ValidRange&) const = default;
};

// GDAL's options for opening a netCDF file so.
inline constexpr const char* without_valid_range[] = {"HONOUR_VALID_RANGE=NO", nullptr};

// Opens it again with those, if it has a valid range.
[[nodiscard]] Dataset with_stored_values(Dataset dataset);

// In stored values. It holds all of them, unless the band is of netCDF or Zarr.
[[nodiscard]] ValidRange valid_range_of(GDALRasterBandH band);

// By `_Unsigned`, or for bytes by a valid range that goes beyond 127.
[[nodiscard]] bool is_declared_unsigned(GDALRasterBandH band);

// What an attribute's value means in such a band's cells: 255 for -1. Otherwise it stays.
[[nodiscard]] double with_declared_sign(double value, GDALRasterBandH band);

// Fails for signed cells under `_Unsigned`, since GDAL widens such bytes as if they were signed.
[[nodiscard]] Result<> check_sign_of_zarr(GDALRasterBandH band, const std::string& name);

// False if GDAL would show a cell that lies outside the valid range.
[[nodiscard]] bool is_range_applied_by_gdal(GDALRasterBandH band);

// Whether GDAL's tools may lose valid cells, unless they open the file `without_valid_range`.
[[nodiscard]] bool is_misread_by_gdal(GDALRasterBandH band);

// For a band that GDAL has opened for itself, as beneath a warp. Fails if it does lose them.
[[nodiscard]] Result<> check_gdal_reads_rightly(GDALRasterBandH band, const std::string& name);

}  // namespace patchcensus
