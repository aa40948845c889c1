#include "raster/crs/coordinates.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <set>
#include <span>

#include "base/text.h"

namespace patchcensus {
namespace {

using Names = std::set<std::string_view>;

// How far a coordinate may be from a regular grid. Leaving out one row moves some by a third.
constexpr double tolerance_cells = 0.05;

std::string lower_case(std::string text) {
  for (char& c : text) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return text;
}

bool is_called(const Coordinate& coordinate, const Names& names) {
  return std::ranges::any_of(
      std::array{&coordinate.name, &coordinate.standard_name, &coordinate.axis},
      [&](const std::string* word) { return names.contains(lower_case(*word)); });
}

// CF allows degrees_north, degree_north, degrees_N, degree_N, degreesN and degreeN.
bool is_in_degrees_towards(const Coordinate& coordinate, std::string_view direction, char initial) {
  const std::string& unit = coordinate.units;
  return unit.starts_with("degree") && (unit.ends_with(direction) || unit.ends_with(initial));
}

bool is_longitude(const Coordinate& coordinate) {
  return is_in_degrees_towards(coordinate, "east", 'E') ||
         is_called(coordinate, {"lon", "long", "longitude"});
}

bool is_latitude(const Coordinate& coordinate) {
  return is_in_degrees_towards(coordinate, "north", 'N') ||
         is_called(coordinate, {"lat", "latitude"});
}

bool is_x(const Coordinate& coordinate) {
  return is_longitude(coordinate) ||
         is_called(coordinate,
                   {"x", "xc", "easting", "rlon", "projection_x_coordinate", "grid_longitude"});
}

bool is_y(const Coordinate& coordinate) {
  return is_latitude(coordinate) ||
         is_called(coordinate,
                   {"y", "yc", "northing", "rlat", "projection_y_coordinate", "grid_latitude"});
}

// The dimension's own coordinate if that has values, or else another of the same axis, or null.
const Coordinate* with_values(const Coordinate& own, const Coordinates& all,
                              bool (*is_of_axis)(const Coordinate&)) {
  if (own.has_values()) return &own;
  const auto other = std::ranges::find_if(
      all, [&](const Coordinate& each) { return each.has_values() && is_of_axis(each); });
  return other == all.end() ? nullptr : &*other;
}

double rounding_of(const Coordinate& coordinate) {
  const double largest =
      std::max({std::abs(coordinate.across[0]), std::abs(coordinate.across.back()),
                std::abs(coordinate.down.back())});
  return largest * (coordinate.is_float32 ? FLT_EPSILON : 4 * DBL_EPSILON);
}

// Half of a geotransform: the value at the map's corner, and the steps to the right and down.
Result<std::array<double, 3>> fit(const Coordinate& coordinate, std::span<const double> stored) {
  const auto& [across, down] = std::tie(coordinate.across, coordinate.down);
  const double first = across[0];
  const double rounding = rounding_of(coordinate);
  const auto steps_of = [](const auto& line) { return static_cast<double>(line.size() - 1); };
  const auto step_along = [&](const std::vector<double>& line, double stored_step) {
    const double span = line.back() - first;
    const bool agrees =
        line.size() == 1 || std::abs(stored_step * steps_of(line) - span) <= rounding;
    return agrees ? stored_step : span / steps_of(line);
  };
  const double right = step_along(across, stored[1]);
  const double lower = step_along(down, stored[2]);

  const double tolerance = rounding + tolerance_cells * std::hypot(right, lower);
  const auto is_at = [&](double value, size_t col, size_t row) {
    const double regular =
        first + right * static_cast<double>(col) + lower * static_cast<double>(row);
    return std::abs(value - regular) <= tolerance;
  };
  bool is_even = is_at(coordinate.last, across.size() - 1, down.size() - 1);
  for (size_t col = 0; col < across.size(); ++col) is_even &= is_at(across[col], col, 0);
  for (size_t row = 0; row < down.size(); ++row) is_even &= is_at(down[row], 0, row);
  if (!is_even) {
    return fail(Problem::bad_input,
                "The map's coordinate {} is not evenly spaced, so rows or columns are missing or "
                "differ in size; resample the map to a regular grid by nearest neighbour.",
                coordinate.name);
  }
  const double corner = first - (right + lower) / 2;
  return std::array{std::abs(corner - stored[0]) <= rounding ? stored[0] : corner, right, lower};
}

// One row has no height but the stored one. That is not to be trusted if the stored width is stale,
// or if the row lies elsewhere: it may be the mean of many. The same goes for one column.
bool has_stale_size(const Coordinate& x, const Coordinate& y, const Geotransform& fitted,
                    const Geotransform& stored) {
  const auto differs = [&](size_t step) {
    return std::abs(std::abs(fitted[step] / stored[step]) - 1) > tolerance_cells;
  };
  const auto has_moved = [&](const Coordinate& coordinate, size_t corner) {
    const double cell = std::hypot(stored[corner + 1], stored[corner + 2]);
    return !coordinate.has_stored_cell_size && std::abs(fitted[corner] - stored[corner]) >
                                                   rounding_of(coordinate) + tolerance_cells * cell;
  };
  const bool is_one_row = y.down.size() == 1 && x.down.size() == 1;
  const bool is_one_column = x.across.size() == 1 && y.across.size() == 1;
  return (is_one_row && (differs(1) || has_moved(y, 3))) ||
         (is_one_column && (differs(5) || has_moved(x, 0)));
}

// One coordinate gives no grid, but its spacing can show that the stored one is out of date.
Result<> check_lone_coordinate(const Coordinate& coordinate, std::span<const double> stored) {
  if (is_an_index(coordinate)) return {};
  TRY_ASSIGN(const auto fitted, fit(coordinate, stored));
  const double step = std::hypot(stored[1], stored[2]);
  if (std::hypot(fitted[1] - stored[1], fitted[2] - stored[2]) <= tolerance_cells * step) return {};
  return fail(Problem::bad_input,
              "The map has only the coordinate {}, whose spacing is not that of its stored "
              "geotransform; give it both coordinates, or state its true corner and cell size, as "
              "with .rio.write_transform(Affine(WIDTH, 0, WEST, 0, -HEIGHT, NORTH)).",
              coordinate.name);
}

std::optional<double> metres_in(std::string_view unit) {
  if (Names{"m", "metre", "metres", "meter", "meters"}.contains(unit)) return 1;
  if (Names{"km", "kilometre", "kilometres", "kilometer", "kilometers"}.contains(unit)) return 1000;
  if (Names{"ft", "foot", "feet"}.contains(unit)) return 0.3048;
  if (Names{"us_survey_foot", "us_survey_feet"}.contains(unit)) return 1200.0 / 3937;
  return std::nullopt;
}

}  // namespace

AxisUnit AxisUnit::named(const std::string& name) {
  const std::string text = lower_case(name);
  if (Names{"", "1", "unknown"}.contains(text)) return {};
  // A unit may be a multiple of another. rioxarray writes a foot as "0.3048 metre".
  const size_t space = text.find(' ');
  const auto factor = space == text.npos ? 1 : parse_number<double>(text.substr(0, space));
  const auto metres = metres_in(space == text.npos ? text : text.substr(space + 1));
  return {.name = name,
          .metres = factor && metres ? std::optional(*factor * *metres) : std::nullopt,
          .is_angle = text.find("deg") != text.npos || text.starts_with("rad")};
}

bool is_an_index(const Coordinate& coordinate) {
  const size_t steps = coordinate.across.size() + coordinate.down.size() - 2;
  return coordinate.units.empty() && !is_longitude(coordinate) && !is_latitude(coordinate) &&
         coordinate.across[0] == 0 && coordinate.last == static_cast<double>(steps);
}

bool is_transposed(const Coordinates& coordinates) {
  return coordinates.size() >= 2 && (is_y(coordinates[0]) || is_x(coordinates[1]));
}

Result<std::optional<CoordinateGrid>> fit_grid(Coordinates coordinates,
                                               const std::optional<Geotransform>& stored) {
  if (coordinates.size() < 2) return std::nullopt;
  for (const Coordinate& each : coordinates) {
    if (!each.is_of_bands || !(is_x(each) || is_y(each))) continue;
    return fail(Problem::bad_input,
                "The map's dimension {} is not among its last two, so each band is a slice "
                "through the map; store it in an order such as (time, y, x).",
                each.name);
  }
  if (is_transposed(coordinates)) {
    std::swap(coordinates[0], coordinates[1]);
    for (Coordinate& each : coordinates) std::swap(each.across, each.down);
  }
  const Coordinate* const x = with_values(coordinates[0], coordinates, is_x);
  const Coordinate* const y = with_values(coordinates[1], coordinates, is_y);
  if (stored && x && !y) TRY(check_lone_coordinate(*x, std::span(*stored).first(3)));
  if (stored && y && !x) TRY(check_lone_coordinate(*y, std::span(*stored).last(3)));
  if (x == nullptr || y == nullptr || (is_an_index(*x) && is_an_index(*y))) return std::nullopt;

  const AxisUnit x_unit = AxisUnit::named(x->units);
  const AxisUnit y_unit = AxisUnit::named(y->units);
  const bool units_differ = !x_unit.name.empty() && !y_unit.name.empty() &&
                            (x_unit.metres != y_unit.metres || x_unit.is_angle != y_unit.is_angle);
  if (units_differ || is_transposed(coordinates)) {
    return fail(Problem::bad_input,
                "The map's coordinates {} and {} are not an x and a y in one unit; correct their "
                "names and attributes.",
                x->name, y->name);
  }
  const Geotransform hint = stored.value_or(Geotransform{});
  TRY_ASSIGN(const auto of_x, fit(*x, std::span(hint).first(3)));
  TRY_ASSIGN(const auto of_y, fit(*y, std::span(hint).last(3)));
  const Geotransform fitted{of_x[0], of_x[1], of_x[2], of_y[0], of_y[1], of_y[2]};
  if (fitted[1] * fitted[5] == fitted[2] * fitted[4] || has_stale_size(*x, *y, fitted, hint)) {
    return fail(Problem::bad_input,
                "The map's coordinates give no cell size, as when it has only one row or column; "
                "state its true corner and cell size, as with "
                ".rio.write_transform(Affine(WIDTH, 0, WEST, 0, -HEIGHT, NORTH)).");
  }
  return CoordinateGrid{.transform = fitted,
                        .unit = x_unit.name.empty() ? y_unit : x_unit,
                        .is_lon_lat = is_longitude(*x) && is_latitude(*y)};
}

}  // namespace patchcensus
