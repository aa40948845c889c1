#include "raster/band_choice.h"

#include <cpl_string.h>

#include "raster/advice.h"

namespace patchcensus {
namespace {

// An alpha band comes last.
GDALRasterBandH alpha_of(GDALDatasetH dataset) {
  const int count = GDAL(GDALGetRasterCount)(dataset);
  if (count < 2) return nullptr;
  GDALRasterBandH last = GDAL(GDALGetRasterBand)(dataset, count);
  return GDAL(GDALGetRasterColorInterpretation)(last) == GCI_AlphaBand ? last : nullptr;
}

// A netCDF or HDF file with several variables has no bands, and lists the variables as subdatasets.
Error no_bands(GDALDatasetH dataset, const std::string& file_name) {
  const char* first =
      GDAL(CSLFetchNameValue)(GDAL(GDALGetMetadata)(dataset, "SUBDATASETS"), "SUBDATASET_1_NAME");
  if (first == nullptr) {
    return {Problem::bad_input, fmt::format("{} holds no raster band; check the path.", file_name)};
  }
  return {Problem::bad_input,
          fmt::format("{} has no band of its own; name one of its subdatasets, such as {}. To list "
                      "them all, run: gdalinfo {}",
                      file_name, shell_word(text_of(first)), shell_word(file_name))};
}

}  // namespace

Result<GDALRasterBandH> choose_band(GDALDatasetH dataset, std::optional<int> asked,
                                    const std::string& file_name) {
  const int count = GDAL(GDALGetRasterCount)(dataset);
  if (count == 0) return fail(no_bands(dataset, file_name));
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
  if (GDAL(GDALDataTypeIsComplex)(type) != 0) {
    return fail(Problem::bad_input,
                "{} holds complex numbers ({}), but classes are whole numbers; check that it is a "
                "classified map.",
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

std::optional<double> nodata_of(GDALRasterBandH band) {
  int present = 0;
  double value = 0;
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  if (type == GDT_Int64) {
    value = static_cast<double>(GDAL(GDALGetRasterNoDataValueAsInt64)(band, &present));
  } else if (type == GDT_UInt64) {
    value = static_cast<double>(GDAL(GDALGetRasterNoDataValueAsUInt64)(band, &present));
  } else {
    value = GDAL(GDALGetRasterNoDataValue)(band, &present);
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

void warn_of_ignored_properties(GDALRasterBandH band, const RasterOptions& options,
                                std::vector<std::string>& warnings) {
  const double scale = GDAL(GDALGetRasterScale)(band, nullptr);
  const double offset = GDAL(GDALGetRasterOffset)(band, nullptr);
  if (scale != 1 || offset != 0) {
    warnings.push_back(fmt::format(
        "The band has a scale of {} and an offset of {}, which are not applied: the classes are "
        "the values as they are stored.",
        scale, offset));
  }
  if (options.nodata == no_data && mask_of(band) != nullptr) {
    warnings.emplace_back(
        "--nodata none also turns off the map's mask, so masked cells are counted; to keep the "
        "mask, give --nodata a value that is not a class.");
  }
}

}  // namespace patchcensus
