#include "raster/valid_range.h"

#include "base/text.h"
#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/copy_advice.h"
#include "raster/crs/coordinate_arrays.h"

namespace patchcensus {
namespace {

bool is_netcdf(GDALRasterBandH band) {
  return driver_of(GDAL(GDALGetBandDataset)(band)) == "netCDF";
}

bool is_zarr(GDALRasterBandH band) {
  return driver_of(GDAL(GDALGetBandDataset)(band)) == "Zarr";
}

bool has_whole_numbers(GDALRasterBandH band) {
  return GDAL(GDALDataTypeIsInteger)(GDAL(GDALGetRasterDataType)(band)) != 0;
}

ValidRange stated_range_of(GDALRasterBandH band) {
  ValidRange range;
  if (!is_netcdf(band) && !is_zarr(band)) return range;
  if (const auto ends = numbers_in(band, "valid_range"); ends.size() == 2) {
    return {ends[0], ends[1]};
  }
  for (const double end : numbers_in(band, "valid_min")) range.least = end;
  for (const double end : numbers_in(band, "valid_max")) range.greatest = end;
  return range;
}

double stored_value_of(double real, GDALRasterBandH band) {
  return std::round((real - GDAL(GDALGetRasterOffset)(band, nullptr)) /
                    GDAL(GDALGetRasterScale)(band, nullptr));
}

// Some writers state the range of packed values in real units, and then as floats. But floats that
// fit the cells' type only as stored values, as -2000 and 10000 do for NDVI, are those.
bool has_range_in_real_units(GDALRasterBandH band) {
  const ValidRange range = stated_range_of(band);
  const auto is_float = [&](const char* name) {
    return has_float_attribute(GDAL(GDALGetBandDataset)(band), name);
  };
  if (!has_whole_numbers(band) || range == ValidRange() ||
      (stored_value_of(0, band) == 0 && GDAL(GDALGetRasterScale)(band, nullptr) == 1) ||
      std::ranges::none_of(std::array{"valid_range", "valid_min", "valid_max"}, is_float)) {
    return false;
  }
  const auto fits = [&](double value) {
    const double count = std::ldexp(1, 8 * value_bytes_of(band));
    return value == std::floor(value) && value >= -count / 2 && value < count;
  };
  return !std::ranges::all_of(std::array{range.least, range.greatest}, [&](double end) {
    return fits(end) && (stored_value_of(end, band) == end || !fits(stored_value_of(end, band)));
  });
}

}  // namespace

Dataset with_stored_values(Dataset dataset) {
  if (!dataset || GDAL(GDALGetRasterCount)(dataset.get()) == 0 ||
      driver_of(dataset.get()) != "netCDF" ||
      stated_range_of(GDAL(GDALGetRasterBand)(dataset.get(), 1)) == ValidRange()) {
    return dataset;
  }
  return Dataset(GDAL(GDALOpenEx)(GDAL(GDALGetDescription)(dataset.get()), GDAL_OF_RASTER, nullptr,
                                  without_valid_range, nullptr));
}

ValidRange valid_range_of(GDALRasterBandH band) {
  ValidRange range = stated_range_of(band);
  const bool is_real = has_range_in_real_units(band);
  for (double* end : {&range.least, &range.greatest}) {
    if (!std::isfinite(*end) && !is_real) continue;
    if (!has_whole_numbers(band)) {
      // GDAL shows the attribute with eight digits, which a float may differ from.
      *end += std::abs(*end) * (end == &range.least ? -1e-7 : 1e-7);
    } else if (is_real) {
      *end = stored_value_of(*end, band);
    } else {
      *end = with_declared_sign(*end, band);
    }
  }
  if (is_real && range.least > range.greatest) std::swap(range.least, range.greatest);
  if (!is_real && range.greatest < 0 && !is_signed(band)) {
    range.greatest += std::ldexp(1, 8 * value_bytes_of(band));
  }
  return range.least <= range.greatest ? range : ValidRange();
}

bool is_declared_unsigned(GDALRasterBandH band) {
  if (!is_netcdf(band) || !has_whole_numbers(band)) return false;
  const std::string said = text_of(GDAL(GDALGetMetadataItem)(band, "_Unsigned", nullptr));
  if (!said.empty()) return in_lower_case(said) == "true";
  const auto [least, greatest] = stated_range_of(band);
  return value_bytes_of(band) == 1 && greatest > INT8_MAX && greatest <= UINT8_MAX &&
         (least >= 0 || std::isinf(least)) && !has_range_in_real_units(band);
}

double with_declared_sign(double value, GDALRasterBandH band) {
  const double period = std::ldexp(1, 8 * value_bytes_of(band));
  return value < 0 && value >= -period / 2 && is_declared_unsigned(band) ? value + period : value;
}

Result<> check_sign_of_zarr(GDALRasterBandH band, const std::string& name) {
  if (!is_zarr(band) || !has_whole_numbers(band) || !is_signed_for_gdal(band) ||
      in_lower_case(attribute_of(band, "_Unsigned")) != "true") {
    return {};
  }
  return fail(
      Problem::bad_input,
      "{} has signed cells that its _Unsigned calls unsigned, which GDAL does not heed in "
      "Zarr; write it again with an unsigned type, or open it with xarray and pass the array.",
      name);
}

bool is_range_applied_by_gdal(GDALRasterBandH band) {
  const auto [least, greatest] = valid_range_of(band);
  return is_zarr(band) ? std::isinf(least) && std::isinf(greatest)
                       : std::isinf(least) == std::isinf(greatest);
}

bool is_misread_by_gdal(GDALRasterBandH band) {
  if (!is_netcdf(band)) return false;
  return has_range_in_real_units(band) ||
         (is_declared_unsigned(band) && value_bytes_of(band) == 1 &&
          stated_range_of(band) != ValidRange());
}

Result<> check_gdal_reads_rightly(GDALRasterBandH band, const std::string& name) {
  if (is_zarr(band)) return check_sign_of_zarr(band, name);
  const bool mistakes_sign = is_declared_unsigned(band) && is_signed_for_gdal(band);
  const auto [least, greatest] = stated_range_of(band);
  if (!mistakes_sign && !(std::isfinite(greatest - least) && has_range_in_real_units(band)))
    return {};
  return fail(Problem::bad_input,
              "GDAL mistakes the sign or the valid range of {}, and loses cells; name that file "
              "itself, or first copy it with: {}",
              name, copy_command(band, Values::real, name, "fixed.tif"));
}

}  // namespace patchcensus
