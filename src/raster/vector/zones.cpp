#include "raster/vector/zones.h"

#include <gdal_alg.h>

#include "edits/sampling.h"
#include "grid/role_warnings.h"
#include "raster/band_choice.h"
#include "raster/crs/georeference.h"
#include "raster/files/snapshot.h"
#include "raster/vector/feature.h"
#include "raster/vector/zone_numbers.h"

namespace patchcensus {
namespace {

// Each makes about two vertices.
constexpr uint64_t max_border_cells = 10'000'000;

Result<> copy_numbers(ZoneNumbers& zones, const std::string& path, GDALRasterBandH target) {
  const auto refuse = [&](const std::string& why) {
    return fail(Problem::bad_input, "As zones, the raster {} {}.", path, why);
  };
  const Rect whole = zones.map().info().rect();
  uint64_t border_cells = 0;
  for (const Rect& rect : tiles_of(whole, {whole.cols, divide_up(1 << 22, whole.cols)})) {
    TRY_ASSIGN(std::vector<int32_t> numbers, zones.read(rect));
    for (size_t i = 0; i < numbers.size(); ++i) {
      if (numbers[i] != no_zone && (i % rect.cols == 0 || numbers[i] != numbers[i - 1]))
        ++border_cells;
    }
    const auto [cols, rows] = std::pair<int, int>(rect.cols, rect.rows);
    if (GDAL(GDALRasterIO)(target, GF_Write, 0, static_cast<int>(rect.row), cols, rows,
                           numbers.data(), cols, rows, GDT_Int32, 0, 0) != CE_None) {
      return refuse("does not fit in memory; take each zone as a --mask");
    }
  }
  if (border_cells <= max_border_cells) return zones.map().check_unchanged();
  return refuse(
      fmt::format("changes its value more than {} times along its rows; take each zone as a --mask",
                  max_border_cells));
}

// A compressed GeoTIFF that has no name.
Dataset raster_in_memory(const MapInfo& map) {
  const std::string name = fmt::format("/vsimem/zones-{}.tif", fmt::ptr(&map));
  const char* const how[] = {"COMPRESS=LZW", "BIGTIFF=YES", nullptr};
  Dataset raster(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GTiff"), name.c_str(),
                                  static_cast<int>(map.shape.cols),
                                  static_cast<int>(map.shape.rows), 1, GDT_Int32, how));
  GDAL(VSIUnlink)(name.c_str());
  return raster;
}

}  // namespace

Result<Dataset> layer_of_zones(GDALDatasetH raster, const std::string& path,
                               const std::string& field) {
  const auto unfit = fail(Problem::bad_input,
                          "As zones, the raster {} must have one band and a georeference.", path);
  if (raster != nullptr && count_bands_of_classes(raster) > 1) return unfit;
  const ErrorTrap ignored;  // As for a map, such as PROJ's about a corner that is off the Earth.
  TRY_ASSIGN(ZoneNumbers zones, ZoneNumbers::open(raster, path));
  const MapInfo& map = zones.map().info();
  for (const std::string& each : warnings_for_any_role(map)) Snapshot::current()->warn(each);
  Geotransform t = map.transform;
  if (t == MapInfo().transform) return unfit;

  const ErrorTrap trap;
  const auto driver = GDAL(GDALGetDriverByName);
  const Crs crs = map.crs_wkt.empty() ? nullptr : crs_from(map.crs_wkt);
  const Dataset nudged = raster_in_memory(map);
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
      OGRLayerH layer =
          GDAL(GDALDatasetCreateLayer)(dataset.get(), zones_layer, crs.get(), wkbPolygon, nullptr);
      add_field(layer, field, OFTInteger);
      return layer;
    };
    OGRLayerH layer = layer_in(traced);
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(nudged.get(), 1);
    GDAL(GDALSetRasterNoDataValue)(band, no_zone);
    TRY(copy_numbers(zones, path, band));
    for (const std::string& each : zones.map().late_warnings()) Snapshot::current()->warn(each);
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
