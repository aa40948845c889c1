#include "raster/copy_advice.h"

#include <fmt/ranges.h>

#include "raster/advice.h"
#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/open_dataset.h"
#include "raster/valid_range.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/vrt/sources.h"

namespace patchcensus {
namespace {

// What a cell A of the copy must meet to have data, as gdal_calc.py takes it.
std::vector<std::string> conditions_for_data(GDALRasterBandH band, Values values) {
  const bool is_real = values == Values::real;
  const double scale = is_real ? GDAL(GDALGetRasterScale)(band, nullptr) : 1;
  const double offset = is_real ? GDAL(GDALGetRasterOffset)(band, nullptr) : 0;
  const bool is_whole = GDAL(GDALDataTypeIsInteger)(GDAL(GDALGetRasterDataType)(band)) != 0;
  // The copy's values are rounded, so each limit lies between two of them.
  const auto beyond = [&](double end, double side) {
    return is_whole ? side * (std::floor(side * end) + 0.5) : end + side * 1e-6 * std::abs(end);
  };
  std::vector<std::string> conditions;
  const auto [least, greatest] = valid_range_of(band);
  for (const auto& [end, side] : {std::pair(least, -1.0), std::pair(greatest, 1.0)}) {
    if (std::isinf(end)) continue;
    conditions.push_back(fmt::format("(A{}={:.9g})", side * scale > 0 ? '<' : '>',
                                     beyond(end, side) * scale + offset));
  }
  const std::vector<double> markers = nodata_values(band, {});
  for (const double marker : markers) {
    if (std::isnan(marker) || (marker == nodata_of(band) && !is_misread_by_gdal(band))) continue;
    conditions.push_back(fmt::format("(abs(A{:+.9g})>{:.3g})", -(marker * scale + offset),
                                     std::abs((beyond(marker, 1) - marker) * scale)));
  }
  return conditions;
}

bool have_one_header(GDALRasterBandH one, GDALRasterBandH other) {
  const auto header = [](GDALRasterBandH band) {
    GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
    std::array<double, 6> transform{};
    GDAL(GDALGetGeoTransform)(dataset, transform.data());
    return std::tuple(rect_of(band), nodata_of(band), describe_scale(band),
                      fmt::format("{:.12g}", fmt::join(transform, " ")),
                      text_of(GDAL(GDALGetProjectionRef)(dataset)));
  };
  return header(one) == header(other);
}

}  // namespace

std::string copy_command(GDALRasterBandH band, Values values, std::string_view from,
                         std::string_view to) {
  const std::vector<std::string> conditions = conditions_for_data(band, values);
  std::string command = "gdal_translate";
  command += values == Values::real ? " -unscale" : " -a_scale 1 -a_offset 0";
  // A real value may equal the stored no-data value.
  if (values == Values::real && nodata_of(band)) command += " -a_nodata nan";
  if (values == Values::stored) command += " -a_scale 1 -a_offset 0";
  if (values == Values::real || !conditions.empty()) {
    command += value_bytes_of(band) > 2 ? " -ot Float64" : " -ot Float32";
  }
  const bool is_from_netcdf = driver_of(GDAL(GDALGetBandDataset)(band)) == "netCDF";
  if (is_misread_by_gdal(band) || (is_from_netcdf && valid_range_of(band) != ValidRange())) {
    command += fmt::format(" -oo {}", without_valid_range[0]);
  }
  command += fmt::format(" {} {}", shell_word(from), to);
  if (conditions.empty()) return command;
  return fmt::format(
      "{0} && gdal_calc.py --calc 'where({1},A,nan)' -A {2} --overwrite --outfile valid-{2} && mv "
      "valid-{2} {2}",
      command, fmt::join(conditions, "&"), to);
}

// The tiles of a list keep their own limits, of which a copy of the list would know nothing.
std::string advice_to_copy(GDALRasterBandH band, const std::string& name) {
  const auto both = [](GDALRasterBandH from, const std::string& path) {
    return fmt::format("copy the real values with {}, or the stored ones with {}",
                       copy_command(from, Values::real, path, "real.tif"),
                       copy_command(from, Values::stored, path, "stored.tif"));
  };
  const auto vrt = read_vrt_band(band).value_or(std::nullopt);
  if (!vrt || vrt->kind != VrtKind::tile_list ||
      std::ranges::all_of(vrt->members, is_plain_geotiff, &VrtMember::path)) {
    return both(band, name);
  }
  const VrtMember& first = vrt->members.front();
  if (const auto file = open_dataset(first.path); file && vrt->members.size() == 1 &&
                                                  GDAL(GDALGetRasterCount)(file->get()) == 1 &&
                                                  driver_of(file->get()) != "VRT") {
    GDALRasterBandH own = GDAL(GDALGetRasterBand)(file->get(), 1);
    if (have_one_header(band, own)) return both(own, shown_name_of(first.path));
  }
  return fmt::format(
      "run this job on each of its files, such as {}, to see the gdal_translate command that "
      "copies it, and make the VRT again from the copies",
      shown_name_of(first.path));
}

}  // namespace patchcensus
