#include "raster/table_metadata.h"

#include "base/json.h"
#include "base/valid_text.h"
#include "metrics/ruler.h"
#include "raster/crs/georeference.h"

namespace patchcensus {
namespace {

constexpr const char* map_key = "patchcensus";

// Null means an unknown CRS. Leaving the key out would mean longitude and latitude.
Result<Json> projjson_of(const std::string& wkt) {
  if (wkt.empty()) return Json();
  TRY(load_gdal());
  const ErrorTrap trap;
  const Crs crs = crs_from(wkt);
  char* text = nullptr;
  if (crs) GDAL(OSRExportToPROJJSON)(crs.get(), &text, nullptr);
  const Json json = Json::parse(text_of(text), nullptr, false);
  GDAL(VSIFree)(text);
  return json.is_object() ? json : Json();
}

}  // namespace

Result<TableMetadata> table_metadata(const TableSchema& schema, const MapInfo& map) {
  Json place = {{"transform", map.transform},
                {"crs", valid_text(map.crs_wkt)},
                {"cols", map.shape.cols},
                {"wraps", map.wraps}};
  // A link may go round the Earth on this map too, though its edges do not meet exactly.
  const auto cols = static_cast<double>(map.shape.cols);
  if (const double turn = turn_cols_of(map); turn != cols && 2 * cols > turn) {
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
    return info;
  } catch (const std::exception&) {
    return fail(Problem::damaged, "The table does not say where its map lies; fetch it again.");
  }
}

}  // namespace patchcensus
