// Which band of a raster holds the classes, and what marks its cells as no-data.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "raster/gdal.h"
#include "raster/open_raster.h"

namespace patchcensus {

// All but an alpha band.
[[nodiscard]] int count_bands_of_classes(GDALDatasetH dataset);

// The band asked for, or that which the current Snapshot's options name, or else the only one.
// Refuses a band of complex numbers.
[[nodiscard]] Result<GDALRasterBandH> choose_band(GDALDatasetH dataset, std::optional<int> asked,
                                                  const std::string& file_name);

// Refuses a band whose cells GDAL would hide by what may just be another band of classes.
[[nodiscard]] Result<> check_alpha(GDALRasterBandH band, const RasterOptions& options,
                                   const std::string& file_name);

// Refuses a band with a scale, if the job's ranges may be in real units (grid/band_scale.h).
[[nodiscard]] Result<> check_thresholds(GDALRasterBandH band, const RasterOptions& options,
                                        const std::string& file_name);

// Whether the band is a variable of netCDF, Zarr or HDF, whose attributes are its own.
[[nodiscard]] bool is_a_variable(GDALRasterBandH band);

// An attribute of such a variable, or an item of any other band's metadata. Empty if it has none.
[[nodiscard]] std::string attribute_of(GDALRasterBandH band, const char* name);

// Of such an attribute, without NaN. GDAL shows a list as {1,2}.
[[nodiscard]] std::vector<double> numbers_in(GDALRasterBandH band, const char* attribute);

// The mask or alpha band that hides cells of `band`, or null.
[[nodiscard]] GDALRasterBandH mask_of(GDALRasterBandH band);

// As the file declares it, which may be NaN or a value that no cell of the band can hold.
[[nodiscard]] std::optional<double> nodata_of(GDALRasterBandH band);

// All the values that mean no-data, given the options.
[[nodiscard]] std::vector<double> nodata_values(GDALRasterBandH band, const RasterOptions& options);

// Whether 0 is no-data only as a Zarr array's fill value, which zarr-python writes unasked.
[[nodiscard]] bool has_zarrs_default_fill(GDALRasterBandH band, const RasterOptions& options);

// GDAL copies netCDF's missing_value and nodata into the files that it makes, where they stay
// whatever is done to the cells. These are such values, in a band that has another no-data value.
[[nodiscard]] std::vector<double> leftover_markers(GDALRasterBandH band,
                                                   const RasterOptions& options);

// GDAL reads a cell outside netCDF's valid range as the no-data value, or as 0 if there is none.
// For a band that has such a range and needs such a value, this is one outside the range.
[[nodiscard]] std::optional<double> stand_in_for_invalid(GDALRasterBandH band);

// Whether it has a mask, or a no-data value that a cell can hold.
[[nodiscard]] bool marks_gaps(GDALRasterBandH band);

[[nodiscard]] bool is_signed(GDALRasterBandH band);
[[nodiscard]] bool is_signed_for_gdal(GDALRasterBandH band);  // It errs about netCDF.

// Adds a sentence for each thing that the file says about its cells and that the census ignores.
void warn_of_ignored_properties(GDALRasterBandH band, const RasterOptions& options,
                                std::vector<std::string>& warnings);

// Refuses a file whose own compression changes values, unless ranges make classes of its floats.
[[nodiscard]] Result<> check_is_lossless(GDALDatasetH dataset, const std::string& name);

// Such as "a scale of 0.01 and an offset of 0". Empty if they change no value.
[[nodiscard]] std::string describe_scale(GDALRasterBandH band);

}  // namespace patchcensus
