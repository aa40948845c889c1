#include "raster/band_choice.h"

#include <cpl_string.h>
#include <algorithm>
#include <cfloat>
#include <cmath>

#include "base/text.h"
#include "base/valid_text.h"
#include "grid/band_scale.h"
#include "raster/advice.h"
#include "raster/copy_advice.h"
#include "raster/crs/coordinate_arrays.h"
#include "raster/files/snapshot.h"
#include "raster/lossy_lerc.h"
#include "raster/valid_range.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

// An alpha band comes last.
GDALRasterBandH alpha_of(GDALDatasetH dataset) {
  const int count = GDAL(GDALGetRasterCount)(dataset);
  if (count < 2) return nullptr;
  GDALRasterBandH last = GDAL(GDALGetRasterBand)(dataset, count);
  return GDAL(GDALGetRasterColorInterpretation)(last) == GCI_AlphaBand ? last : nullptr;
}

// Unless told otherwise, GDAL writes any four bands of bytes as red, green, blue and alpha. But a
// warped VRT says if its alpha band is the warp's own.
bool alpha_is_doubtful(GDALDatasetH dataset) {
  GDALRasterBandH alpha = alpha_of(dataset);
  return alpha != nullptr && GDAL(GDALGetRasterCount)(dataset) == 4 &&
         GDAL(GDALGetRasterDataType)(alpha) == GDT_Byte &&
         child_of(child_of(xml_of(dataset).get(), "GDALWarpOptions"), "DstAlphaBand") == nullptr;
}

// A netCDF or HDF file with several variables has no bands, and lists the variables as subdatasets.
Error no_bands(GDALDatasetH dataset, const std::string& file_name) {
  CSLConstList listed = GDAL(GDALGetMetadata)(dataset, "SUBDATASETS");
  const auto item = [&](int number, const char* part) {
    return GDAL(CSLFetchNameValue)(listed, fmt::format("SUBDATASET_{}_{}", number, part).c_str());
  };
  // The bounds of coordinates often come first, and are described as in "[120x2] lat_bounds".
  int number = 1;
  while (text_of(item(number, "DESC")).find("x2]") != std::string::npos) ++number;
  const char* first = item(item(number, "NAME") == nullptr ? 1 : number, "NAME");
  if (first == nullptr) {
    return {Problem::bad_input, fmt::format("{} holds no raster band; check the path.", file_name)};
  }
  return {Problem::bad_input,
          fmt::format("{} has no band of its own; name one of its subdatasets, such as {}. To list "
                      "them all, run: gdalinfo {}",
                      file_name, shell_word(text_of(first)), shell_word(file_name))};
}

// Classic netCDF has only signed bytes, unless an attribute says otherwise. GDAL takes a file with
// a geotransform, as rioxarray writes it, for the work of an early GDAL, which left that unsaid.
bool has_signed_netcdf_bytes(GDALRasterBandH band) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  if (GDAL(GDALGetRasterDataType)(band) != GDT_Byte || driver_of(dataset) != "netCDF") return false;
  return is_stored_signed(dataset);
}

BandScale scale_of(GDALRasterBandH band) {
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  BandScale found{GDAL(GDALGetRasterScale)(band, nullptr), GDAL(GDALGetRasterOffset)(band, nullptr),
                  -FLT_MAX, FLT_MAX, GDAL(GDALDataTypeIsInteger)(type) != 0};
  if (found.has_whole_numbers && found.changes_values()) {
    const double count = std::ldexp(1, GDAL(GDALGetDataTypeSizeBits)(type));
    found.least = is_signed(band) ? -count / 2 : 0;
    found.greatest = found.least + count - 1;
  }
  return found;
}

std::string metadata_item(GDALDatasetH dataset, const char* key, const char* domain) {
  return text_of(GDAL(GDALGetMetadataItem)(dataset, key, domain));
}

// GDAL drops missing_value if there is a _FillValue too. The Open Data Cube writes only nodata.
std::vector<double> further_markers(GDALRasterBandH band) {
  std::vector<double> markers = numbers_in(band, "missing_value");
  std::ranges::copy(numbers_in(band, "nodata"), std::back_inserter(markers));
  // In Zarr it is an attribute like any other, and may differ from the array's fill value.
  if (driver_of(GDAL(GDALGetBandDataset)(band)) == "Zarr") {
    std::ranges::copy(numbers_in(band, "_FillValue"), std::back_inserter(markers));
  }
  return markers;
}

void warn_of_the_file(GDALDatasetH dataset, std::vector<std::string>& warnings) {
  const Snapshot* source = Snapshot::current();
  const bool is_chosen = source != nullptr && source->name().starts_with("GTIFF_DIR:");
  if (driver_of(dataset) == "GTiff" && !is_chosen &&
      !metadata_item(dataset, "SUBDATASET_2_NAME", "SUBDATASETS").empty()) {
    warnings.emplace_back(
        "The file holds several images, and only the first is measured; to choose one, name it as "
        "GTIFF_DIR:NUMBER:FILE.");
  }
}

// Such as " (1 is cover_2018, 2 is cover_2019)". Empty if the bands have no names.
std::string names_of_bands(GDALDatasetH dataset) {
  constexpr int most_listed = 100;
  constexpr size_t longest_name_bytes = 60;
  std::string list;
  for (int number = 1; number <= std::min(GDAL(GDALGetRasterCount)(dataset), most_listed);
       ++number) {
    const std::string name =
        text_of(GDAL(GDALGetDescription)(GDAL(GDALGetRasterBand)(dataset, number)));
    if (name.empty()) continue;
    list += fmt::format("{}{} is {}", list.empty() ? " (" : ", ", number,
                        shortened(name, longest_name_bytes));
  }
  return list.empty() ? "" : list + ")";
}

Result<int> band_named(GDALDatasetH dataset, const std::string& name,
                       const std::string& file_name) {
  std::vector<int> found;
  for (int number = 1; number <= GDAL(GDALGetRasterCount)(dataset); ++number) {
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, number);
    if (!name.empty() && text_of(GDAL(GDALGetDescription)(band)) == name) found.push_back(number);
  }
  if (found.size() == 1) return found.front();
  return fail(Problem::bad_input, "{} has {} named '{}'; give --band a number from 1 to {}{}.",
              file_name, found.empty() ? "no band" : "several bands", name,
              GDAL(GDALGetRasterCount)(dataset), names_of_bands(dataset));
}

}  // namespace

bool is_a_variable(GDALRasterBandH band) {
  const std::string driver = driver_of(GDAL(GDALGetBandDataset)(band));
  return driver == "netCDF" || driver == "Zarr" || driver.starts_with("HDF");
}

std::string attribute_of(GDALRasterBandH band, const char* name) {
  const std::string own = text_of(GDAL(GDALGetMetadataItem)(band, name, nullptr));
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  // GDAL shows those of a Zarr array as its dataset's.
  return own.empty() && driver_of(dataset) == "Zarr" ? metadata_item(dataset, name, nullptr) : own;
}

std::vector<double> numbers_in(GDALRasterBandH band, const char* attribute) {
  std::string list = attribute_of(band, attribute);
  std::erase_if(list, [](char letter) { return letter == '{' || letter == '}'; });
  std::vector<double> numbers;
  for (const std::string_view text : split(list, ',')) {
    const auto value = parse_number<double>(text);
    if (value && !std::isnan(*value)) numbers.push_back(*value);
  }
  return numbers;
}

int count_bands_of_classes(GDALDatasetH dataset) {
  const bool has_alpha = alpha_of(dataset) != nullptr && !alpha_is_doubtful(dataset);
  return GDAL(GDALGetRasterCount)(dataset) - (has_alpha ? 1 : 0);
}

Result<GDALRasterBandH> choose_band(GDALDatasetH dataset, std::optional<int> asked,
                                    const std::string& file_name) {
  const int count = GDAL(GDALGetRasterCount)(dataset);
  if (count == 0) return fail(no_bands(dataset, file_name));
  if (const Snapshot* source = Snapshot::current(); !asked && source != nullptr) {
    if (const auto& name = source->options().band_name) {
      TRY_ASSIGN(asked, band_named(dataset, *name, file_name));
    }
  }
  if (!asked && count > (alpha_of(dataset) == nullptr ? 1 : 2)) {
    const bool has_colours =
        GDAL(GDALGetRasterColorInterpretation)(GDAL(GDALGetRasterBand)(dataset, 1)) == GCI_RedBand;
    return fail(Problem::bad_input,
                "{} has {} bands; choose the one that holds the classes with --band{}.{}",
                file_name, count, names_of_bands(dataset),
                has_colours ? " If it is a picture in red, green and blue, none does: export the "
                              "map's values instead."
                            : "");
  }
  int number = asked.value_or(1);
  if (number > count)
    number = band_named(dataset, std::to_string(number), file_name).value_or(number);
  if (number < 1 || number > count) {
    return fail(Problem::bad_input, "{} has no band {}; give --band a number from 1 to {}{}.",
                file_name, number, count, names_of_bands(dataset));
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

Result<> check_alpha(GDALRasterBandH band, const RasterOptions& options,
                     const std::string& file_name) {
  if (options.nodata || (GDAL(GDALGetMaskFlags)(band) & GMF_ALPHA) == 0 ||
      !alpha_is_doubtful(GDAL(GDALGetBandDataset)(band))) {
    return {};
  }
  return fail(
      Problem::bad_input,
      "The last of the four bands of {} is marked as alpha, which many programs do unasked; "
      "if it holds classes, pass --nodata VALUE or --nodata none, and if it is a mask, run: "
      "gdal_translate -b {} -b 4 -colorinterp gray,alpha {} fixed.vrt",
      file_name, GDAL(GDALGetBandNumber)(band), shell_word(file_name));
}

std::string describe_scale(GDALRasterBandH band) {
  const BandScale found = scale_of(band);
  if (!found.changes_values()) return "";
  return fmt::format("a scale of {:g} and an offset of {:g}", found.scale, found.offset);
}

Result<> check_thresholds(GDALRasterBandH band, const RasterOptions& options,
                          const std::string& file_name) {
  const std::string doubt = doubt_about_unit(options.thresholds, scale_of(band));
  if (doubt.empty()) return {};
  return fail(Problem::bad_input, "{} {}; {}.", file_name, doubt, advice_to_copy(band, file_name));
}

GDALRasterBandH mask_of(GDALRasterBandH band) {
  const int flags = GDAL(GDALGetMaskFlags)(band);
  if (flags != GMF_ALL_VALID && flags != GMF_NODATA && (flags & GMF_ALPHA) == 0) {
    return GDAL(GDALGetMaskBand)(band);
  }
  // GDAL overlooks an alpha band where there is a no-data value too.
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  GDALRasterBandH alpha = alpha_of(dataset);
  return alpha == band || alpha_is_doubtful(dataset) ? nullptr : alpha;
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

std::vector<double> nodata_values(GDALRasterBandH band, const RasterOptions& options) {
  if (options.nodata == no_data) return {};
  if (options.nodata) return {*options.nodata};
  std::vector<double> values;
  if (const auto declared = nodata_of(band)) {
    values.push_back(*declared > INT8_MAX && has_signed_netcdf_bytes(band) ? *declared - 256
                                                                           : *declared);
  }
  for (const double value : further_markers(band)) {
    if (std::ranges::count(values, value) == 0) values.push_back(value);
  }
  for (double& value : values) value = with_declared_sign(value, band);
  values.erase(std::unique(values.begin(), values.end()), values.end());
  return values;
}

bool has_zarrs_default_fill(GDALRasterBandH band, const RasterOptions& options) {
  return !options.nodata && driver_of(GDAL(GDALGetBandDataset)(band)) == "Zarr" &&
         nodata_of(band) == 0 && std::ranges::count(further_markers(band), 0) == 0;
}

std::vector<double> leftover_markers(GDALRasterBandH band, const RasterOptions& options) {
  if (options.nodata || is_a_variable(band)) return {};
  std::vector<double> markers = further_markers(band);
  // A copy that still has the no-data value that it got from netCDF means what that file meant.
  std::vector<double> first = numbers_in(band, "_FillValue");
  if (first.empty()) first = markers;
  if (!first.empty() && first.front() == nodata_of(band)) return {};
  // Nobody numbers a class -9999.
  std::erase_if(markers, [&](double value) {
    return value == nodata_of(band) || value < 0 || value > UINT8_MAX;
  });
  return markers;
}

std::optional<double> stand_in_for_invalid(GDALRasterBandH band) {
  if (driver_of(GDAL(GDALGetBandDataset)(band)) != "netCDF" || nodata_of(band)) return std::nullopt;
  std::vector<double> ends;
  for (const char* attribute : {"valid_range", "valid_min", "valid_max"}) {
    std::ranges::copy(numbers_in(band, attribute), std::back_inserter(ends));
  }
  if (ends.size() < 2) return std::nullopt;
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  const bool is_signed_byte = type == GDT_Byte && is_signed(band);
  const auto nearest = [&](double value) {
    return is_signed_byte ? std::clamp<double>(value, INT8_MIN, INT8_MAX)
                          : GDAL(GDALAdjustValueToDataType)(type, value, nullptr, nullptr);
  };
  for (const double extreme : {nearest(1e18), nearest(-1e18)}) {
    if (extreme < ends[0] || extreme > ends[1]) return extreme;
  }
  return std::nullopt;
}

bool marks_gaps(GDALRasterBandH band) {
  return GDAL(GDALGetMaskFlags)(band) != GMF_ALL_VALID;
}

bool is_signed(GDALRasterBandH band) {
  return !is_declared_unsigned(band) && (is_signed_for_gdal(band) || has_signed_netcdf_bytes(band));
}

bool is_signed_for_gdal(GDALRasterBandH band) {
  // Before version 3.7 GDAL has no type for signed bytes, only this note.
  return text_of(GDAL(GDALGetMetadataItem)(band, "PIXELTYPE", "IMAGE_STRUCTURE")) == "SIGNEDBYTE" ||
         GDAL(GDALDataTypeIsSigned)(GDAL(GDALGetRasterDataType)(band)) != 0;
}

Result<> check_is_lossless(GDALDatasetH dataset, const std::string& name) {
  const auto item = [&](const char* key) { return metadata_item(dataset, key, "IMAGE_STRUCTURE"); };
  const std::string driver = driver_of(dataset);
  const bool is_jpeg = driver == "JPEG" || item("COMPRESSION").ends_with("JPEG") ||
                       item("TILE_FORMAT") == "JPEG" ||
                       (driver.starts_with("JP2") && item("COMPRESSION_REVERSIBILITY") == "LOSSY");
  if (!is_jpeg && !is_lossy_lerc(dataset)) return {};
  const GDALDataType type = GDAL(GDALGetRasterDataType)(GDAL(GDALGetRasterBand)(dataset, 1));
  const bool holds_amounts = GDAL(GDALDataTypeIsInteger)(type) == 0 &&
                             !Snapshot::current()->options().reclass.ranges.empty();
  if (holds_amounts) return {};
  return fail(Problem::bad_input,
              "{} is compressed as {}, which changes values and so makes up classes and patches; "
              "export it again without loss, as with DEFLATE, or if its values are amounts, copy "
              "them with: gdal_translate {} amounts.tif",
              name, is_jpeg ? "JPEG" : "LERC with an allowed error", shell_word(name));
}

void warn_of_ignored_properties(GDALRasterBandH band, const RasterOptions& options,
                                std::vector<std::string>& warnings) {
  warn_of_the_file(GDAL(GDALGetBandDataset)(band), warnings);
  if (const BandScale scale = scale_of(band); scale.changes_values()) {
    warnings.push_back(warning_about(scale));
  }
  if (options.nodata && options.nodata != no_data) {
    for (const double own : nodata_values(band, {})) {
      if (own == options.nodata || options.fill.covers(own)) continue;
      if (!(own >= min_code && own <= max_code)) continue;
      warnings.push_back(fmt::format(
          "--nodata {0} takes the place of the map's own no-data value, so {1} counts as a class; "
          "to leave out both, use --fill {0} instead.",
          *options.nodata, own));
    }
  }
  if (options.nodata && !options.says_what_zero_is() &&
      (GDAL(GDALGetMaskFlags)(band) & GMF_ALPHA) != 0 && mask_of(band) == nullptr) {
    warnings.emplace_back(
        "With --nodata, the last of four bands is taken to hold classes, though it is marked as "
        "alpha; if it is a mask, as after gdalwarp -dstalpha, leave out --nodata to see how to go "
        "on.");
  }
  if (options.nodata == no_data && mask_of(band) != nullptr) {
    warnings.emplace_back(
        "--nodata none also turns off the map's mask, so masked cells are counted; to keep the "
        "mask, give --nodata a value that is not a class.");
  }
}

}  // namespace patchcensus
