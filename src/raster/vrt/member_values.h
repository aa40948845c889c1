// Refuses a member that its VRT would show otherwise than it is.
//
// GDAL clamps a value to the type of the VRT's band, takes signed bytes for unsigned ones,
// hides a class that equals another member's no-data value, and makes zeros of cells outside a
// valid range. Each does harm only if the member holds such a value, so a member that could is read
// once to see.
#pragma once

#include "base/result.h"
#include "raster/vrt/mosaic.h"

namespace patchcensus {

// Whether the same bytes mean the same values in both. GDAL has two ways to say "signed byte".
[[nodiscard]] bool have_same_type(GDALRasterBandH one, GDALRasterBandH other);

// For a member that GDAL puts in its place. `dataset` is that member, here and below.
[[nodiscard]] Result<> check_values(const MosaicMember& member, GDALDatasetH dataset);

// For any member. Fails if it is not the file that the VRT takes it for, or if its coordinates are
// in a unit of which the VRT knows nothing. Warns if its compression has changed its values.
[[nodiscard]] Result<> check_header(const MosaicMember& member, GDALDatasetH dataset);

// Fails for a remote VRT that was taken for a GeoTIFF by its name, and so has not been looked into.
[[nodiscard]] Result<> check_is_as_named(const MosaicMember& member, GDALDatasetH dataset);

}  // namespace patchcensus
