#include "raster/valid_range.h"

#include "base/text.h"
#include "raster/advice.h"
#include "raster/band_choice.h"
#include "raster/blocks.h"

namespace patchcensus {
namespace {

bool is_netcdf(GDALRasterBandH band) {
  return driver_of(GDAL(GDALGetBandDataset)(band)) == "netCDF";
}

bool has_whole_numbers(GDALRasterBandH band) {
  return GDAL(GDALDataTypeIsInteger)(GDAL(GDALGetRasterDataType)(band)) != 0;
}

ValidRange stated_range_of(GDALRasterBandH band) {
  ValidRange range;
  if (!is_netcdf(band)) return range;
  if (const auto ends = numbers_in(band, "valid_range"); ends.size() == 2) {
    return {ends[0], ends[1]};
  }
  for (const double end : numbers_in(band, "valid_min")) range.least = end;
  for (const double end : numbers_in(band, "valid_max")) range.greatest = end;
  return range;
}

}  // namespace

Dataset with_stored_values(Dataset dataset) {
  if (!dataset || GDAL(GDALGetRasterCount)(dataset.get()) == 0 ||
      stated_range_of(GDAL(GDALGetRasterBand)(dataset.get(), 1)) == ValidRange()) {
    return dataset;
  }
  return Dataset(GDAL(GDALOpenEx)(GDAL(GDALGetDescription)(dataset.get()), GDAL_OF_RASTER, nullptr,
                                  without_valid_range, nullptr));
}

ValidRange valid_range_of(GDALRasterBandH band) {
  ValidRange range = stated_range_of(band);
  const bool has_fractions =
      range.least != std::floor(range.least) || range.greatest != std::floor(range.greatest);
  const double scale = GDAL(GDALGetRasterScale)(band, nullptr);
  for (double* end : {&range.least, &range.greatest}) {
    if (!std::isfinite(*end)) continue;
    if (!has_whole_numbers(band)) {
      // GDAL shows the attribute with eight digits, which a float may differ from.
      *end += std::abs(*end) * (end == &range.least ? -1e-7 : 1e-7);
    } else if (has_fractions && scale > 0 && scale != 1) {
      // Some writers state the range of packed values in real units.
      *end = std::round((*end - GDAL(GDALGetRasterOffset)(band, nullptr)) / scale);
    } else {
      *end = with_declared_sign(*end, band);
    }
  }
  return range.least <= range.greatest ? range : ValidRange();
}

bool is_declared_unsigned(GDALRasterBandH band) {
  if (!is_netcdf(band) || !has_whole_numbers(band)) return false;
  const std::string said = text_of(GDAL(GDALGetMetadataItem)(band, "_Unsigned", nullptr));
  if (!said.empty()) return in_lower_case(said) == "true";
  const auto [least, greatest] = stated_range_of(band);
  return value_bytes_of(band) == 1 && greatest > INT8_MAX && greatest <= UINT8_MAX &&
         (least >= 0 || std::isinf(least));
}

double with_declared_sign(double value, GDALRasterBandH band) {
  const double period = std::ldexp(1, 8 * value_bytes_of(band));
  return value < 0 && value >= -period / 2 && is_declared_unsigned(band) ? value + period : value;
}

Result<> check_gdal_knows_sign(GDALRasterBandH band, const std::string& name) {
  if (!is_declared_unsigned(band) || !is_signed_for_gdal(band)) return {};
  return fail(Problem::bad_input,
              "GDAL takes the unsigned values of {} for signed ones, and loses classes; name that "
              "file itself, or first copy it with: gdal_translate -oo {} {} fixed.tif",
              name, without_valid_range[0], shell_word(name));
}

}  // namespace patchcensus
