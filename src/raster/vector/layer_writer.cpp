#include "raster/vector/layer_writer.h"

#include <ogr_api.h>
#include <algorithm>
#include <cctype>
#include <cmath>

#include "base/csv.h"
#include "base/printable.h"
#include "raster/crs/georeference.h"
#include "raster/qgis_style.h"
#include "raster/staged_output.h"
#include "raster/vector/drivers.h"
#include "raster/vector/feature.h"
#include "raster/vector/row_geometry.h"

namespace patchcensus {
namespace {

OGRFieldType field_type_of(ColumnType type) {
  if (type == ColumnType::text) return OFTString;
  if (type == ColumnType::real) return OFTReal;
  return type == ColumnType::int32 ? OFTInteger : OFTInteger64;
}

Result<GDALDriverH> driver_for(const std::filesystem::path& path) {
  if (GDALDriverH driver = vector_driver_for(path, GDAL_DCAP_CREATE)) return driver;
  return fail(Problem::bad_input,
              "{} cannot be written, because the GDAL in use has no driver for {} layers; "
              "end the name with .parquet, .csv, .gpkg, .geojson or .shp.",
              path.string(), path.has_extension() ? path.extension().string() : "such");
}

OGRLayerH create_layer(GDALDatasetH dataset, const std::string& name, const MapInfo& map,
                       const TableSchema& schema, OGRwkbGeometryType type) {
  // FlatGeobuf builds its index from every feature at once, in memory.
  const char* options[] = {driver_of(dataset) == "FlatGeobuf" ? "SPATIAL_INDEX=NO" : nullptr,
                           nullptr};
  OGRLayerH layer = GDAL(GDALDatasetCreateLayer)(dataset, name.c_str(), crs_from(map.crs_wkt).get(),
                                                 type, const_cast<char**>(options));
  for (const TableColumn& column : schema) {
    if (layer == nullptr || column.type == ColumnType::point || column.type == ColumnType::polygons)
      continue;
    if (!add_field(layer, column.name, field_type_of(column.type))) layer = nullptr;
  }
  return layer;
}

// A text as that driver is to store it. Most formats never run a text, and get the user's own.
// GDAL writes a text that begins with "of:=" into an ODS file as a formula.
std::string text_for(const std::string& driver, const std::string& text) {
  if (driver == "CSV") return escape_formulas(printable(text));
  return (driver == "ODS" && text.starts_with("of:") ? "'" : "") + printable(text);
}

using FieldSetter = std::function<void(OGRFeatureH, int field, size_t row)>;

// One for each column that is a field. Each must be called for the rows in order.
std::vector<FieldSetter> setters_of(const TableBatch& batch, const std::string& driver) {
  std::vector<FieldSetter> setters;
  for (const ColumnValues& column : batch.columns) {
    if (const auto* integers = std::get_if<IntegerValues>(&column)) {
      setters.emplace_back([integers](OGRFeatureH feature, int field, size_t row) {
        GDAL(OGR_F_SetFieldInteger64)(feature, field, (*integers)[row]);
      });
    } else if (const auto* reals = std::get_if<RealValues>(&column)) {
      setters.emplace_back([reals](OGRFeatureH feature, int field, size_t row) {
        if (std::isnan((*reals)[row])) return GDAL(OGR_F_SetFieldNull)(feature, field);
        GDAL(OGR_F_SetFieldDouble)(feature, field, (*reals)[row]);
      });
    } else if (const auto* runs = std::get_if<TextValues>(&column)) {
      setters.emplace_back([&driver, next = runs->begin(), end = size_t{0}, text = std::string()](
                               OGRFeatureH feature, int field, size_t row) mutable {
        for (; row >= end; end += next++->rows) text = text_for(driver, next->text);
        GDAL(OGR_F_SetFieldString)(feature, field, text.c_str());
      });
    }
  }
  return setters;
}

// The text formats' drivers do not notice a full disk, so the only proof is to read the file back.
bool holds_features(const std::string& path, int64_t count) {
  const Dataset dataset(GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_VECTOR, nullptr, nullptr, nullptr));
  OGRLayerH layer = dataset ? GDAL(GDALDatasetGetLayer)(dataset.get(), 0) : nullptr;
  return layer != nullptr && GDAL(OGR_L_GetFeatureCount)(layer, /*force=*/TRUE) == count;
}

}  // namespace

struct LayerWriter::State {
  MapInfo map;
  RowGeometry geometry;
  StagedOutput output;
  Dataset dataset;
  std::string driver;
  OGRLayerH layer = nullptr;
  bool in_transaction = false;
  int64_t written = 0;
};

LayerWriter::LayerWriter(std::unique_ptr<State> state) : state_(std::move(state)) {}
LayerWriter::~LayerWriter() = default;

Result<std::unique_ptr<LayerWriter>> LayerWriter::create(const std::string& path,
                                                         const MapInfo& map,
                                                         const TableSchema& schema) {
  TRY_ASSIGN(RowGeometry geometry, row_geometry_of(schema));
  TRY(load_gdal());
  TRY_ASSIGN(GDALDriverH driver, driver_for(path));
  TRY_ASSIGN(StagedOutput output, StagedOutput::create(path));
  auto state = std::make_unique<State>(State{map, std::move(geometry), std::move(output)});
  const ErrorTrap trap;
  state->dataset.reset(
      GDAL(GDALCreate)(driver, state->output.path().c_str(), 0, 0, 0, GDT_Unknown, nullptr));
  if (!state->dataset) return state->output.cannot_write(trap.reason());
  GDALDatasetH dataset = state->dataset.get();
  state->driver = driver_of(dataset);
  state->layer =
      create_layer(dataset, std::filesystem::path(path).stem(), map, schema, state->geometry.type);
  if (state->layer == nullptr) return state->output.cannot_write(trap.reason());
  // Outside a transaction, a GeoPackage commits each feature by itself.
  state->in_transaction =
      GDAL(GDALDatasetStartTransaction)(dataset, /*force=*/FALSE) == OGRERR_NONE;
  return std::unique_ptr<LayerWriter>(new LayerWriter(std::move(state)));
}

Result<> LayerWriter::write(const TableBatch& batch) {
  const ErrorTrap trap;
  const auto setters = setters_of(batch, state_->driver);
  for (size_t i = 0; i < batch.rows; ++i, ++state_->written) {
    OGRGeometryH geometry = state_->geometry.make(state_->map, batch, i);
    if (geometry == nullptr) return state_->output.cannot_write("a polygon is malformed");
    OGRFeatureH feature = GDAL(OGR_F_Create)(GDAL(OGR_L_GetLayerDefn)(state_->layer));
    GDAL(OGR_F_SetGeometryDirectly)(feature, geometry);
    // Some formats have fields of their own, so ours are the last ones.
    int field = GDAL(OGR_F_GetFieldCount)(feature) - static_cast<int>(setters.size());
    for (const FieldSetter& set : setters) set(feature, field++, i);
    const OGRErr status = GDAL(OGR_L_CreateFeature)(state_->layer, feature);
    GDAL(OGR_F_Destroy)(feature);
    if (status != OGRERR_NONE || trap.sprung()) return state_->output.cannot_write(trap.reason());
  }
  return {};
}

Result<> LayerWriter::finish() {
  GDALDriverH driver = GDAL(GDALGetDatasetDriver)(state_->dataset.get());
  const ErrorTrap trap;
  if (state_->driver == "GPKG" && !state_->geometry.style.empty()) {
    embed_style(state_->dataset.get(), GDAL(OGR_L_GetName)(state_->layer), state_->geometry.style);
  }
  if (state_->in_transaction) GDAL(GDALDatasetCommitTransaction)(state_->dataset.get());
  state_->dataset.reset();
  if (trap.sprung()) return state_->output.cannot_write(trap.reason());
  if (state_->written > 0 && has_ability(driver, GDAL_DCAP_OPEN) &&
      !holds_features(state_->output.path(), state_->written)) {
    return state_->output.cannot_write("it did not read back whole");
  }
  return state_->output.publish();
}

}  // namespace patchcensus
