#include "raster/vector/zones.h"

#include <gdal_alg.h>

#include "edits/sampling.h"
#include "raster/vector/feature.h"

namespace patchcensus {
namespace {

// Each makes about two vertices.
constexpr uint64_t max_border_cells = 10'000'000;

// GDAL traces whole numbers of 32 bits, and would join zones that differ in any other way.
Result<> check_values(GDALRasterBandH band) {
  const int cols = GDAL(GDALGetRasterBandXSize)(band);
  std::vector<double> values(cols);
  std::vector<uint8_t> has_data(cols);
  uint64_t border_cells = 0;
  for (int row = 0; row < GDAL(GDALGetRasterBandYSize)(band); ++row) {
    const auto read = [&](GDALRasterBandH from, void* into, GDALDataType type) {
      return GDAL(GDALRasterIO)(from, GF_Read, 0, row, cols, 1, into, cols, 1, type, 0, 0) ==
             CE_None;
    };
    if (!read(band, values.data(), GDT_Float64) ||
        !read(GDAL(GDALGetMaskBand)(band), has_data.data(), GDT_Byte)) {
      return fail(Problem::bad_input, "cannot be read; check it with gdalinfo -checksum");
    }
    for (int col = 0; col < cols; ++col) {
      if (has_data[col] == 0 || (col > 0 && values[col] == values[col - 1])) continue;
      ++border_cells;
      if (std::abs(values[col]) < INT32_MAX && values[col] == std::floor(values[col])) continue;
      return fail(Problem::bad_input, "holds {}, which is no number of a zone; classify it first",
                  values[col]);
    }
  }
  if (border_cells <= max_border_cells) return {};
  return fail(Problem::bad_input,
              "changes its value more than {} times along its rows; take each zone as a --mask",
              max_border_cells);
}

}  // namespace

Result<Dataset> layer_of_zones(GDALDatasetH raster, const std::string& path,
                               const std::string& field) {
  Geotransform t{0, 1, 0, 0, 0, 1};
  const bool is_placed = GDAL(GDALGetGeoTransform)(raster, t.data()) == CE_None;
  const Result<> sound = is_placed && GDAL(GDALGetRasterCount)(raster) == 1
                             ? check_values(GDAL(GDALGetRasterBand)(raster, 1))
                             : fail(Problem::bad_input, "must have one band and a georeference");
  if (!sound)
    return fail(Problem::bad_input, "As zones, the raster {} {}.", path, sound.error().message);

  const ErrorTrap trap;
  const auto driver = GDAL(GDALGetDriverByName);
  const Dataset nudged(
      GDAL(GDALCreateCopy)(driver("VRT"), "", raster, FALSE, nullptr, nullptr, nullptr));
  const auto in_memory = [&] {
    return Dataset(GDAL(GDALCreate)(driver("Memory"), "", 0, 0, 0, GDT_Unknown, nullptr));
  };
  const Dataset traced = in_memory();
  Dataset sorted = in_memory();
  if (nudged && traced && sorted) {
    // So no centre lies on a side, where it would be in both zones.
    const auto [x, y] = transformed(t, -sampling_nudge_cells, -sampling_nudge_cells);
    t[0] = x;
    t[3] = y;
    GDAL(GDALSetGeoTransform)(nudged.get(), t.data());
    const auto layer_in = [&](const Dataset& dataset) {
      OGRLayerH layer = GDAL(GDALDatasetCreateLayer)(
          dataset.get(), zones_layer, GDAL(GDALGetSpatialRef)(raster), wkbPolygon, nullptr);
      add_field(layer, field, OFTInteger);
      return layer;
    };
    OGRLayerH layer = layer_in(traced);
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(nudged.get(), 1);
    GDAL(GDALPolygonize)(band, GDAL(GDALGetMaskBand)(band), layer, 0, nullptr, nullptr, nullptr);
    std::multimap<int, Feature> by_value;
    while (Feature each{GDAL(OGR_L_GetNextFeature)(layer)}) {
      GDAL(OGR_F_SetFID)(each.get(), OGRNullFID);
      const int value = GDAL(OGR_F_GetFieldAsInteger)(each.get(), 0);
      by_value.emplace(value, std::move(each));
    }
    layer = layer_in(sorted);
    for (const auto& [value, each] : by_value)
      std::ignore = GDAL(OGR_L_CreateFeature)(layer, each.get());
    if (!trap.sprung()) return sorted;
  }
  return fail(Problem::bad_input, "The zones of {} cannot be traced ({}).", path, trap.reason());
}

}  // namespace patchcensus
