#include "raster/table_metadata.h"

#include "base/json.h"
#include "base/valid_text.h"
#include "grid/ruler.h"
#include "raster/crs/georeference.h"
#include "raster/sandboxed/crs_questions.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

constexpr const char* map_key = "patchcensus";

// Null means an unknown CRS. Leaving the key out would mean longitude and latitude.
Result<Json> projjson_of(const std::string& wkt) {
  if (wkt.empty()) return Json();
  TRY_ASSIGN(const std::string text, projjson_text_of(wkt));
  // Copying and printing JSON recurse. A real CRS has about ten levels.
  const auto is_shallow = [](int depth, Json::parse_event_t, Json&) { return depth < 200; };
  const Json json = Json::parse(text, is_shallow, false);
  return json.is_object() ? json : Json();
}

}  // namespace

Result<std::string> projjson_text_of(const std::string& wkt) {
  if (uses_sandboxes()) return ask_about_crs(Operation::projjson, wkt);
  TRY(load_gdal());
  const ErrorTrap trap;
  const Crs crs = crs_from(wkt);
  char* exported = nullptr;
  if (crs) GDAL(OSRExportToPROJJSON)(crs.get(), &exported, nullptr);
  std::string text = text_of(exported);
  GDAL(VSIFree)(exported);
  return text;
}

Result<TableMetadata> table_metadata(const TableSchema& schema, const MapInfo& map) {
  Json place = {{"transform", map.transform},
                {"crs", valid_text(map.crs_wkt)},
                {"cols", map.shape.cols},
                {"wraps", map.wraps}};
  // A link may go round the Earth on this map too, though its edges do not meet exactly.
  const auto cols = static_cast<double>(map.shape.cols);
  if (map.turn_cols > 0) place["turn_cols"] = map.turn_cols;
  if (const double turn = turn_cols_of(map);
      map.ground && !map.is_cylindrical && turn != cols && 2 * cols > turn) {
    const LonLatGrid& grid = map.ground->grid();
    place["rows"] = map.shape.rows;
    place["lon_lat"] = {grid.radius_m, grid.flattening, grid.top_deg, grid.row_step_deg,
                        grid.col_step_deg};
  }
  TableMetadata metadata{{map_key, place.dump()}};
  const ColumnType last = schema.back().type;
  if (last != ColumnType::point && last != ColumnType::polygons) return metadata;
  Json column = {
      {"encoding", "WKB"},
      {"geometry_types", Json::array({last == ColumnType::point ? "Point" : "MultiPolygon"})}};
  if (last == ColumnType::polygons) column["orientation"] = "counterclockwise";
  TRY_ASSIGN(column["crs"], projjson_of(map.crs_wkt));
  const Json geo = {
      {"version", "1.1.0"}, {"primary_column", "geometry"}, {"columns", {{"geometry", column}}}};
  metadata["geo"] = geo.dump();
  return metadata;
}

Result<MapInfo> map_of_table(const TableMetadata& metadata) {
  try {
    const Json map = Json::parse(metadata.at(map_key));
    MapInfo info{.transform = map.at("transform").get<Geotransform>(),
                 .crs_wkt = map.at("crs").get<std::string>()};
    info.shape.cols = map.value("cols", int64_t{0});
    if (map.contains("lon_lat")) {
      info.shape.rows = std::min(map.at("rows").get<int64_t>(), max_side_cells);
      const auto grid = map.at("lon_lat").get<std::array<double, 5>>();
      info.lay_on({grid[0], grid[1], grid[2], grid[3], grid[4]});
    }
    info.wraps = map.value("wraps", false);
    info.turn_cols = map.value("turn_cols", 0.0);
    return info;
  } catch (const std::exception&) {
    return fail(Problem::damaged, "The table does not say where its map lies; fetch it again.");
  }
}

}  // namespace patchcensus
