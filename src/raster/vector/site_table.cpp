#include "raster/vector/site_table.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "base/valid_text.h"
#include "raster/vector/feature.h"
#include "raster/vector/region_geometry.h"

namespace patchcensus {
namespace {

// The titles, as plain_title() gives them, of one way to state a place.
struct PlaceTitles {
  std::string_view x;
  std::string_view y;  // Empty for WKT, which is one column.
  bool is_in_degrees = false;
};

constexpr PlaceTitles ways_to_place[] = {
    {"lon long lng longitude decimallongitude londd longdd longitudedd londeg longitudedeg "
     "longitud",
     "lat latitude decimallatitude latdd latitudedd latdeg latitudedeg latitud", true},
    {"x easting pointx xcoord coordx", "y northing pointy ycoord coordy"},
    {"wkt geometry geom wktgeom", ""},
};

bool is_header_for(const TextRow& row, const PlaceTitles& way) {
  const auto has = [&](std::string_view titles) {
    return std::ranges::any_of(row.cells,
                               [&](const auto& cell) { return is_titled(cell, titles); });
  };
  return has(way.x) && (way.y.empty() || has(way.y));
}

Result<PlaceTitles> find_header(TextTable& table) {
  for (size_t row = 0; row < table.rows.size(); ++row) {
    for (const PlaceTitles& way : ways_to_place) {
      if (!is_header_for(table.rows[row], way)) continue;
      TRY(table.take_header(row));
      return way;
    }
  }
  return fail(Problem::bad_input,
              "holds no polygons or points; in a table, give the columns the titles 'longitude' "
              "and 'latitude', or 'x' and 'y' for the map's own coordinates, or 'WKT'");
}

Result<size_t> only_column(const TextTable& table, std::string_view titles) {
  const auto found = table.columns_titled(titles);
  if (found.size() == 1) return found.front();
  return fail(Problem::bad_input, "has one coordinate in the columns {}; rename all but one",
              table.titles_of(found));
}

tl::unexpected<Error> bad_place(const TextRow& row, size_t column, std::string_view wanted) {
  constexpr size_t longest_quotation = 60;
  return fail(
      Problem::bad_input, "has '{}' in line {}, column {}; put {} there, or remove the line",
      shortened(std::string(row.at(column)), longest_quotation), row.line, column + 1, wanted);
}

// `most` is infinite unless the number is in degrees, where a comma never groups thousands.
Result<double> coordinate_in(const TextRow& row, size_t column, char separator, double most) {
  std::string text(row.at(column));
  if (separator != ',' || std::isfinite(most)) std::ranges::replace(text, ',', '.');
  if (text.starts_with('+')) text.erase(0, 1);
  if (constexpr std::string_view minus = "−"; text.starts_with(minus)) {
    text.replace(0, minus.size(), "-");
  }
  const auto number = parse_number<double>(text);
  if (number && std::isfinite(*number) && std::abs(*number) <= most) return *number;
  if (std::isinf(most)) return bad_place(row, column, "a plain number such as 500123.4");
  return bad_place(row, column, fmt::format("decimal degrees from -{0} to {0}", most));
}

struct PlaceColumns {
  size_t x = 0;
  std::optional<size_t> y;
  bool is_in_degrees = false;
};

// 152,000 may have decimals or thousands, unless another cell such as 152,5 tells.
Result<> check_commas(const TextTable& table, const PlaceColumns& columns) {
  Result<> outcome;
  for (const TextRow& row : table.rows) {
    for (const size_t column : {columns.x, *columns.y}) {
      std::string_view cell = row.at(column);
      cell.remove_prefix(std::min(cell.find_first_of("0123456789"), cell.size()));
      const size_t comma = cell.find(',');
      if (comma == std::string_view::npos) continue;
      if (comma > 3 || (cell.size() - comma) % 4 != 0 || cell.starts_with('0')) return {};
      if (outcome) outcome = bad_place(row, column, "a plain number such as 500123.4");
    }
  }
  return outcome;
}

Result<Geometry> shape_in(const TextRow& row, const PlaceColumns& columns, char separator) {
  if (!columns.y) {
    std::string wkt(row.at(columns.x));
    char* rest = wkt.data();
    OGRGeometryH shape = nullptr;
    std::ignore = GDAL(OGR_G_CreateFromWkt)(&rest, nullptr, &shape);
    if (shape == nullptr) return bad_place(row, columns.x, "WKT such as POINT (9.5 52.3)");
    return Geometry(shape);
  }
  const auto most = [&](double degrees) { return columns.is_in_degrees ? degrees : INFINITY; };
  TRY_ASSIGN(const double x, coordinate_in(row, columns.x, separator, most(360)));
  TRY_ASSIGN(const double y, coordinate_in(row, *columns.y, separator, most(90)));
  Geometry point(GDAL(OGR_G_CreateGeometry)(wkbPoint));
  GDAL(OGR_G_SetPoint_2D)(point.get(), 0, x, y);
  return point;
}

}  // namespace

Result<Dataset> layer_of_sites(TextTable table, OGRSpatialReferenceH crs) {
  TRY_ASSIGN(const PlaceTitles way, find_header(table));
  PlaceColumns columns{.is_in_degrees = way.is_in_degrees};
  TRY_ASSIGN(columns.x, only_column(table, way.x));
  if (!way.y.empty()) {
    TRY_ASSIGN(columns.y, only_column(table, way.y));
    if (!way.is_in_degrees) TRY(check_commas(table, columns));
  }
  // A projected .prj belongs to other columns, or to a shapefile of the same name.
  const Crs wgs84 = crs_from("EPSG:4326");
  if (way.is_in_degrees && (crs == nullptr || GDAL(OSRIsGeographic)(crs) == 0)) crs = wgs84.get();

  Dataset sites(
      GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("Memory"), "", 0, 0, 0, GDT_Unknown, nullptr));
  if (!sites) return fail(Problem::bad_input, "needs GDAL's driver Memory; save it as GeoJSON");
  OGRLayerH layer = GDAL(GDALDatasetCreateLayer)(sites.get(), "sites", crs, wkbUnknown, nullptr);
  for (size_t i = 0; i < table.titles.size(); ++i) {
    const std::string& title = table.titles[i];
    add_field(layer, title.empty() ? fmt::format("field_{}", i + 1) : title, OFTString);
  }
  for (const TextRow& row : table.rows) {
    TRY_ASSIGN(Geometry shape, shape_in(row, columns, table.separator));
    const Feature site(GDAL(OGR_F_Create)(GDAL(OGR_L_GetLayerDefn)(layer)));
    GDAL(OGR_F_SetGeometryDirectly)(site.get(), shape.release());
    for (int i = 0; const std::string& cell : row.cells) {
      if (!cell.empty()) GDAL(OGR_F_SetFieldString)(site.get(), i, cell.c_str());
      ++i;
    }
    std::ignore = GDAL(OGR_L_CreateFeature)(layer, site.get());
  }
  return sites;
}

}  // namespace patchcensus
