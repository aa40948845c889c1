#include "raster/patch_point_writer.h"

#include <ogr_api.h>
#include <algorithm>
#include <cctype>

#include "base/csv.h"
#include "base/text.h"
#include "raster/georeference.h"
#include "raster/staged_output.h"

namespace patchcensus {
namespace {

using Record = std::vector<std::string>;

OGRFieldType type_of(const std::string& column) {
  if (column == "region") return OFTString;
  if (column.ends_with("_ha") || column.ends_with("_m")) return OFTReal;
  return column == "class" || column == "row" || column == "col" ? OFTInteger : OFTInteger64;
}

std::string property_of(GDALDriverH driver, const char* name) {
  return text_of(GDAL(GDALGetMetadataItem)(driver, name, nullptr));
}

Result<GDALDriverH> driver_for(const std::filesystem::path& path) {
  register_all_drivers();
  std::string extension = path.extension();
  std::ranges::transform(extension, extension.begin(),
                         [](unsigned char c) { return c == '.' ? ' ' : std::tolower(c); });
  for (int i = 0; !extension.empty() && i < GDAL(GDALGetDriverCount)(); ++i) {
    GDALDriverH driver = GDAL(GDALGetDriver)(i);
    const std::string known = " " + property_of(driver, GDAL_DMD_EXTENSIONS) + " ";
    if (property_of(driver, GDAL_DCAP_VECTOR) == "YES" &&
        property_of(driver, GDAL_DCAP_CREATE) == "YES" &&
        known.find(extension + " ") != std::string::npos) {
      return driver;
    }
  }
  return fail(Problem::bad_input,
              "No format for points goes by the extension of {}; end the name with .csv, .gpkg, "
              ".fgb, .geojson or .shp.",
              path.string());
}

OGRLayerH create_layer(GDALDatasetH dataset, const std::string& name, const MapInfo& map,
                       const Record& columns) {
  // FlatGeobuf builds its index from every point at once, in memory.
  const char* options[] = {driver_of(dataset) == "FlatGeobuf" ? "SPATIAL_INDEX=NO" : nullptr,
                           nullptr};
  OGRLayerH layer = GDAL(GDALDatasetCreateLayer)(dataset, name.c_str(), crs_from(map.crs_wkt).get(),
                                                 wkbPoint, const_cast<char**>(options));
  for (const std::string& column : columns) {
    if (layer == nullptr) break;
    OGRFieldDefnH field = GDAL(OGR_Fld_Create)(column.c_str(), type_of(column));
    if (GDAL(OGR_L_CreateField)(layer, field, /*approximately=*/TRUE) != OGRERR_NONE) {
      layer = nullptr;
    }
    GDAL(OGR_Fld_Destroy)(field);
  }
  return layer;
}

// A text from the CSV table, as that driver is to store it. Most formats never run a text, and get
// the user's own. GDAL writes a text that begins with "of:=" into an ODS file as a formula.
std::string text_for(const std::string& driver, const std::string& field) {
  if (driver == "CSV") return field;
  return driver == "ODS" && field.starts_with("of:") ? "'" + field : unescape_formulas(field);
}

// Some formats have fields of their own, so ours are the last ones.
void set_fields(const Record& values, const std::vector<OGRFieldType>& types,
                const std::string& driver, OGRFeatureH feature) {
  int field = GDAL(OGR_F_GetFieldCount)(feature) - static_cast<int>(values.size());
  for (size_t i = 0; i < values.size(); ++i, ++field) {
    if (types[i] == OFTString) {
      GDAL(OGR_F_SetFieldString)(feature, field, text_for(driver, values[i]).c_str());
    } else if (const auto whole = parse_number<int64_t>(values[i]); whole && types[i] != OFTReal) {
      GDAL(OGR_F_SetFieldInteger64)(feature, field, *whole);
    } else if (const auto real = parse_number<double>(values[i])) {
      GDAL(OGR_F_SetFieldDouble)(feature, field, *real);
    } else {
      GDAL(OGR_F_SetFieldNull)(feature, field);
    }
  }
}

void set_point(std::array<double, 2> place, OGRFeatureH feature) {
  OGRGeometryH point = GDAL(OGR_G_CreateGeometry)(wkbPoint);
  GDAL(OGR_G_SetPoint_2D)(point, 0, place[0], place[1]);
  GDAL(OGR_F_SetGeometryDirectly)(feature, point);
}

// The text formats' drivers do not notice a full disk, so the only proof is to read the file back.
bool holds_points(const std::string& path, int64_t count) {
  const Dataset dataset(GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_VECTOR, nullptr, nullptr, nullptr));
  OGRLayerH layer = dataset ? GDAL(GDALDatasetGetLayer)(dataset.get(), 0) : nullptr;
  return layer != nullptr && GDAL(OGR_L_GetFeatureCount)(layer, /*force=*/TRUE) == count;
}

}  // namespace

struct PatchPointWriter::State {
  MapInfo map;
  std::string name;
  StagedOutput output;
  Dataset dataset;
  std::string driver;
  CsvReader reader;
  std::vector<OGRFieldType> types;
  OGRLayerH layer = nullptr;
  bool in_transaction = false;
  int64_t written = 0;

  Result<> take_header(const Record& columns, const ErrorTrap& trap) {
    driver = driver_of(dataset.get());
    layer = create_layer(dataset.get(), name, map, columns);
    if (layer == nullptr) return output.cannot_write(trap.reason());
    std::ranges::transform(columns, std::back_inserter(types), type_of);
    // Outside a transaction, a GeoPackage commits each point by itself.
    in_transaction =
        GDAL(GDALDatasetStartTransaction)(dataset.get(), /*force=*/FALSE) == OGRERR_NONE;
    return {};
  }

  // Every table begins with class, row and col.
  Result<> take_row(const Record& values, const ErrorTrap& trap) {
    const bool is_whole = values.size() == types.size() && values.size() >= 3;
    const auto row = is_whole ? parse_number<int64_t>(values[1]) : std::nullopt;
    const auto col = is_whole ? parse_number<int64_t>(values[2]) : std::nullopt;
    if (!row || !col) {
      return fail(Problem::damaged, "Row {} of the patch table is malformed; fetch it again.",
                  written + 1);
    }
    OGRFeatureH feature = GDAL(OGR_F_Create)(GDAL(OGR_L_GetLayerDefn)(layer));
    set_point(map.centre_of(*col, *row), feature);
    set_fields(values, types, driver, feature);
    const OGRErr status = GDAL(OGR_L_CreateFeature)(layer, feature);
    GDAL(OGR_F_Destroy)(feature);
    if (status != OGRERR_NONE || trap.sprung()) return output.cannot_write(trap.reason());
    ++written;
    return {};
  }
};

PatchPointWriter::PatchPointWriter(std::unique_ptr<State> state) : state_(std::move(state)) {}
PatchPointWriter::~PatchPointWriter() = default;

Result<std::unique_ptr<PatchPointWriter>> PatchPointWriter::create(const std::string& path,
                                                                   const MapInfo& map) {
  TRY(load_gdal());
  TRY_ASSIGN(GDALDriverH driver, driver_for(path));
  TRY_ASSIGN(StagedOutput output, StagedOutput::create(path));
  auto state =
      std::make_unique<State>(State{map, std::filesystem::path(path).stem(), std::move(output)});
  const ErrorTrap trap;
  state->dataset.reset(
      GDAL(GDALCreate)(driver, state->output.path().c_str(), 0, 0, 0, GDT_Unknown, nullptr));
  if (!state->dataset) return state->output.cannot_write(trap.reason());
  return std::unique_ptr<PatchPointWriter>(new PatchPointWriter(std::move(state)));
}

Result<> PatchPointWriter::write(std::string_view csv) {
  const ErrorTrap trap;
  while (const Record* record = state_->reader.next_record(csv)) {
    TRY(state_->layer ? state_->take_row(*record, trap) : state_->take_header(*record, trap));
  }
  return {};
}

Result<> PatchPointWriter::finish() {
  GDALDriverH driver = GDAL(GDALGetDatasetDriver)(state_->dataset.get());
  const ErrorTrap trap;
  if (state_->in_transaction) GDAL(GDALDatasetCommitTransaction)(state_->dataset.get());
  state_->dataset.reset();
  if (trap.sprung()) return state_->output.cannot_write(trap.reason());
  if (state_->written > 0 && property_of(driver, GDAL_DCAP_OPEN) == "YES" &&
      !holds_points(state_->output.path(), state_->written)) {
    return state_->output.cannot_write("it did not read back whole");
  }
  return state_->output.publish();
}

}  // namespace patchcensus
