#include "census/grid_raster.h"

#include "census/class_rows.h"
#include "census/square_grid.h"
#include "raster/gdal.h"

namespace patchcensus {
namespace {

using Bands = std::vector<std::pair<std::string, std::vector<float>>>;

Bands bands_of(const ResultDocument& result) {
  const ClassRows rows(result);
  Bands bands;
  std::map<std::string, size_t> numbers;
  for (size_t square = 0; square < result.regions.size(); ++square) {
    const Json region = rows.region_from(result.regions[square]);
    const auto add = [&](const std::string& prefix, const Json& subject) {
      for (const auto& [metric, value] : subject.at("metrics").items()) {
        const auto [band, is_new] = numbers.try_emplace(prefix + metric, bands.size());
        if (is_new) bands.emplace_back(band->first, std::vector(result.regions.size(), NAN));
        if (value.is_number()) bands[band->second].second[square] = value;
      }
    };
    add("", region.at("landscape"));
    for (const Json& each : region.value("classes", Json::array())) {
      add(fmt::format("class_{}_", each.at("class").dump()), each);
    }
  }
  return bands;
}

}  // namespace

Result<> write_grid_raster(const StagedOutput& output, const ResultDocument& result) {
  const Json& run = result.json.at("run");
  SquareGrid grid = square_grid_in(run);
  Bands bands = bands_of(result);
  if (bands.empty() || grid.squares() != result.regions.size()) {
    return output.cannot_write("the result has no metric for each square");
  }
  const int cols = static_cast<int>(grid.cols.size()) - 1;
  const int rows = static_cast<int>(grid.rows.size()) - 1;
  TRY(load_gdal());
  const ErrorTrap trap;
  const char* options[] = {"COMPRESS=DEFLATE", "INTERLEAVE=BAND", nullptr};
  Dataset file(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GTiff"), output.path().c_str(), cols,
                                rows, static_cast<int>(bands.size()), GDT_Float32,
                                const_cast<char**>(options)));
  if (!file) return output.cannot_write(trap.reason());
  GDAL(GDALSetGeoTransform)(file.get(), grid.transform.data());
  GDAL(GDALSetProjection)(file.get(), run.at("map").at("crs").get<std::string>().c_str());
  for (int number = 0; auto& [name, values] : bands) {
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(file.get(), ++number);
    GDAL(GDALSetDescription)(band, name.c_str());
    GDAL(GDALSetRasterNoDataValue)(band, NAN);
    std::ignore = GDAL(GDALRasterIO)(band, GF_Write, 0, 0, cols, rows, values.data(), cols, rows,
                                     GDT_Float32, 0, 0);
  }
  file.reset();
  return trap.sprung() ? output.cannot_write(trap.reason()) : Result<>();
}

}  // namespace patchcensus
