#include "raster/vector/zones.h"

#include <gdal_alg.h>

#include "edits/sampling.h"
#include "grid/fill_watch.h"
#include "raster/advice.h"
#include "raster/band_choice.h"
#include "raster/band_reader.h"
#include "raster/crs/georeference.h"
#include "raster/files/snapshot.h"
#include "raster/vector/feature.h"

namespace patchcensus {
namespace {

// Each makes about two vertices.
constexpr uint64_t max_border_cells = 10'000'000;

constexpr int32_t no_zone = INT32_MIN;

// The reader of maps tells where there is data, and where the cells lie. But zones may be more and
// larger numbers than classes, so those of more than a byte come straight from the band.
class Zones {
 public:
  [[nodiscard]] static Result<Zones> open(GDALDatasetH raster, const std::string& path) {
    RasterOptions options = Snapshot::current()->options();
    options.reclass.others = 0;
    if (const char* fill = GDAL(GDALGetMetadataItem)(raster, fill_of_zones, nullptr)) {
      TRY_ASSIGN(options.fill, parse_fill(fill));
    }
    const auto is_transposed = std::make_shared<bool>();
    const auto open_with = [=](const Reclass& reclass,
                               ValueSink sink) -> Result<std::shared_ptr<const CellSource>> {
      RasterOptions changed = options;
      changed.reclass = reclass;
      changed.on_values = std::move(sink);
      TRY_ASSIGN(const auto files, Snapshot::of(path, changed));
      TRY_ASSIGN(StoredRaster stored, open_stored_raster(files));
      *is_transposed = stored.is_transposed;
      return make_readable(std::move(stored), changed);
    };
    const FillTerms terms{.fill = options.fill,
                          .reclass = options.reclass,
                          .subject = "The raster of zones " + path,
                          .may_be_empty = true,
                          .command_for = std::bind_front(declare_fill_command, path)};
    Zones zones;
    TRY_ASSIGN(zones.map, open_watched(terms, open_with, [](auto /*classes*/) {
                 return std::vector<std::string>();
               }));
    zones.fill_ = options.fill;
    zones.is_transposed_ = *is_transposed;
    TRY_ASSIGN(zones.reader_, BandReader::open(path, options));
    return zones;
  }

  // Of whole rows. A cell without data is NaN.
  [[nodiscard]] Result<std::vector<double>> numbers_in(const Rect& rect) const {
    Cells cells;
    TRY(map->read(rect, cells));
    std::vector<double> numbers(rect.cell_count());
    const bool is_wide = map->info().has_wide_values;
    const auto row = static_cast<int>(rect.row);
    const auto [cols, rows] = std::pair<int, int>(rect.cols, rect.rows);
    const auto read = [&](int x, int y, int width, int height, int x_step, int y_step) {
      constexpr int64_t bytes = sizeof(double);
      return GDAL(GDALRasterIOEx)(reader_.band(), GF_Read, x, y, width, height, numbers.data(),
                                  width, height, GDT_Float64, bytes * x_step, bytes * y_step,
                                  nullptr);
    };
    const ErrorTrap trap;
    if (is_wide && (is_transposed_ ? read(row, 0, rows, cols, cols, 1)
                                   : read(0, row, cols, rows, 1, cols)) != CE_None) {
      return unreadable(Snapshot::current()->name(), trap);
    }
    const auto hidden = is_wide ? nodata_of(reader_.band()) : std::nullopt;
    for (size_t i = 0; i < numbers.size(); ++i) {
      const Code code = cells.palette[cells.data()[i]];
      if (code == no_data || !is_wide) numbers[i] = code == no_data ? std::nan("") : code;
      if (numbers[i] != hidden && !fill_.covers(numbers[i])) continue;
      return fail(
          Problem::bad_input,
          "The tiles of the zones {} hide each other; join them with gdalbuildvrt -srcnodata {}.",
          Snapshot::current()->name(), numbers[i]);
    }
    return numbers;
  }

  std::shared_ptr<const CellSource> map;

 private:
  BandReader reader_;
  Fill fill_;
  bool is_transposed_ = false;
};

// GDAL traces whole numbers of 32 bits, and would join zones that differ in any other way.
Result<> copy_numbers(const Zones& zones, const std::string& path, GDALRasterBandH target) {
  const auto refuse = [&](const std::string& why) {
    return fail(Problem::bad_input, "As zones, the raster {} {}.", path, why);
  };
  const Rect whole = zones.map->info().rect();
  uint64_t border_cells = 0;
  for (const Rect& rect : tiles_of(whole, {whole.cols, divide_up(1 << 22, whole.cols)})) {
    TRY_ASSIGN(std::vector<double> numbers, zones.numbers_in(rect));
    for (size_t i = 0; i < numbers.size(); ++i) {
      if (std::isnan(numbers[i])) {
        numbers[i] = no_zone;
      } else if (std::abs(numbers[i]) >= INT32_MAX || numbers[i] != std::floor(numbers[i])) {
        return refuse(
            fmt::format("holds {}, which is no number of a zone; classify it first", numbers[i]));
      } else if (i % rect.cols == 0 || numbers[i] != numbers[i - 1]) {
        ++border_cells;
      }
    }
    const auto [cols, rows] = std::pair<int, int>(rect.cols, rect.rows);
    if (GDAL(GDALRasterIO)(target, GF_Write, 0, static_cast<int>(rect.row), cols, rows,
                           numbers.data(), cols, rows, GDT_Float64, 0, 0) != CE_None) {
      return refuse("does not fit in memory; take each zone as a --mask");
    }
  }
  if (border_cells <= max_border_cells) return zones.map->check_unchanged();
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
  if (count_bands_of_classes(raster) > 1) return unfit;
  TRY_ASSIGN(const Zones zones, Zones::open(raster, path));
  const MapInfo& map = zones.map->info();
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
