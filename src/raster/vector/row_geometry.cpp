#include "raster/vector/row_geometry.h"

#include <algorithm>
#include <optional>

#include "grid/ruler.h"
#include "raster/gdal.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

// The two columns of a table that name a cell.
struct CellColumns {
  size_t rows = 0;
  size_t cols = 0;

  [[nodiscard]] int64_t row(const TableBatch& batch, size_t i) const {
    return std::get<IntegerValues>(batch.columns[rows])[i];
  }
  [[nodiscard]] int64_t col(const TableBatch& batch, size_t i) const {
    return std::get<IntegerValues>(batch.columns[cols])[i];
  }
};

std::optional<CellColumns> find_cell_columns(const TableSchema& schema, const std::string& prefix) {
  // Each layer may lie on a grid of its own.
  if (std::ranges::count(schema, "layer", &TableColumn::name) > 0) return std::nullopt;
  const auto find = [&](const char* name) -> size_t {
    return std::ranges::find_if(schema,
                                [&](const TableColumn& column) {
                                  return column.name == prefix + name &&
                                         column.type == ColumnType::int32;
                                }) -
           schema.begin();
  };
  const CellColumns found{find("row"), find("col")};
  return std::max(found.rows, found.cols) < schema.size() ? std::optional(found) : std::nullopt;
}

void add_centre(const MapInfo& map, int64_t col, int64_t row, OGRGeometryH geometry) {
  const auto [x, y] = map.centre_of(col, row);
  GDAL(OGR_G_AddPoint_2D)(geometry, x, y);
}

OGRGeometryH point_at(CellColumns cell, const MapInfo& map, const TableBatch& batch, size_t i) {
  OGRGeometryH point = GDAL(OGR_G_CreateGeometry)(wkbPoint);
  add_centre(map, cell.col(batch, i), cell.row(batch, i), point);
  return point;
}

// It takes the short way round the Earth, and so may end beyond the map's edge.
OGRGeometryH line_between(CellColumns from, CellColumns to, const MapInfo& map,
                          const TableBatch& batch, size_t i) {
  const int64_t start = from.col(batch, i);
  const auto east = static_cast<double>(to.col(batch, i) - start);
  const double turn = turn_cols_of(map);
  const double shift = 2 * std::abs(east) > turn ? -turn * std::round(east / turn) : 0;
  const auto [x, y] = transformed(map.transform, static_cast<double>(start) + east + shift + 0.5,
                                  static_cast<double>(to.row(batch, i)) + 0.5);
  OGRGeometryH line = GDAL(OGR_G_CreateGeometry)(wkbLineString);
  add_centre(map, start, from.row(batch, i), line);
  GDAL(OGR_G_AddPoint_2D)(line, x, y);
  return line;
}

OGRGeometryH outline_in(const MapInfo& /*map*/, const TableBatch& batch, size_t i) {
  const std::string& wkb = std::get<PolygonValues>(batch.columns.back())[i];
  OGRGeometryH outline = nullptr;
  GDAL(OGR_G_CreateFromWkbEx)(wkb.data(), nullptr, &outline, wkb.size());
  return outline;
}

}  // namespace

Result<RowGeometry> row_geometry_of(const TableSchema& schema) {
  if (schema.back().type == ColumnType::polygons) {
    return RowGeometry{wkbMultiPolygon, style_of_patch_polygons(), outline_in};
  }
  if (const auto first = find_cell_columns(schema, "")) {
    return RowGeometry{wkbPoint, style_of_patch_points(), std::bind_front(point_at, *first)};
  }
  const auto from = find_cell_columns(schema, "from_");
  const auto to = find_cell_columns(schema, "to_");
  if (from && to) return RowGeometry{wkbLineString, "", std::bind_front(line_between, *from, *to)};
  return fail(Problem::bad_input, "That table has no points; save it as .parquet or .csv.");
}

}  // namespace patchcensus
