#include "raster/band_choice.h"

#include <cmath>

namespace patchcensus {
namespace {

// An alpha band comes last.
GDALRasterBandH alpha_of(GDALDatasetH dataset) {
  const int count = GDAL(GDALGetRasterCount)(dataset);
  if (count < 2) return nullptr;
  GDALRasterBandH last = GDAL(GDALGetRasterBand)(dataset, count);
  return GDAL(GDALGetRasterColorInterpretation)(last) == GCI_AlphaBand ? last : nullptr;
}

}  // namespace

Result<GDALRasterBandH> choose_band(GDALDatasetH dataset, std::optional<int> asked,
                                    const std::string& file_name) {
  const int count = GDAL(GDALGetRasterCount)(dataset);
  if (count == 0) {
    return fail(Problem::bad_input,
                "{} has no band of its own; name one of the subdatasets that gdalinfo lists.",
                file_name);
  }
  if (!asked && count > (alpha_of(dataset) == nullptr ? 1 : 2)) {
    return fail(Problem::bad_input,
                "{} has {} bands; choose the one that holds the classes with --band.", file_name,
                count);
  }
  const int number = asked.value_or(1);
  if (number < 1 || number > count) {
    return fail(Problem::bad_input, "{} has no band {}; give --band a number from 1 to {}.",
                file_name, number, count);
  }
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, number);
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  if (GDAL(GDALDataTypeIsInteger)(type) == 0 || GDAL(GDALDataTypeIsComplex)(type) != 0) {
    return fail(Problem::bad_input,
                "{} holds {} cells, but classes are integers; if its values are whole numbers, "
                "convert it with: gdal_translate -ot Int16",
                file_name, GDAL(GDALGetDataTypeName)(type));
  }
  return band;
}

GDALRasterBandH mask_of(GDALRasterBandH band) {
  const int flags = GDAL(GDALGetMaskFlags)(band);
  if (flags != GMF_ALL_VALID && flags != GMF_NODATA) return GDAL(GDALGetMaskBand)(band);
  // GDAL overlooks an alpha band where there is a no-data value too.
  GDALRasterBandH alpha = alpha_of(GDAL(GDALGetBandDataset)(band));
  return alpha == band ? nullptr : alpha;
}

std::optional<int64_t> nodata_of(GDALRasterBandH band) {
  int present = 0;
  int64_t value = 0;
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  if (type == GDT_Int64) {
    value = GDAL(GDALGetRasterNoDataValueAsInt64)(band, &present);
  } else if (type == GDT_UInt64) {
    value = static_cast<int64_t>(GDAL(GDALGetRasterNoDataValueAsUInt64)(band, &present));
  } else {
    const double number = GDAL(GDALGetRasterNoDataValue)(band, &present);
    if (number != std::floor(number) || std::abs(number) > UINT32_MAX) return std::nullopt;
    value = static_cast<int64_t>(number);
  }
  return present == 0 ? std::nullopt : std::optional(value);
}

bool marks_gaps(GDALRasterBandH band) {
  return GDAL(GDALGetMaskFlags)(band) != GMF_ALL_VALID;
}

bool is_signed(GDALRasterBandH band) {
  // Before version 3.7 GDAL has no type for signed bytes, only this note.
  return text_of(GDAL(GDALGetMetadataItem)(band, "PIXELTYPE", "IMAGE_STRUCTURE")) == "SIGNEDBYTE" ||
         GDAL(GDALDataTypeIsSigned)(GDAL(GDALGetRasterDataType)(band)) != 0;
}

}  // namespace patchcensus
