#include "raster/crs/distortion.h"

#include <cmath>
#include <optional>

#include "grid/trigonometry.h"
#include "grid/window_distortion.h"
#include "raster/crs/crs_pair.h"

namespace patchcensus {
namespace {

constexpr int steps_per_side = 16;
constexpr double square_side_m = 100;

using Vector = std::array<double, 3>;

std::optional<Vertex> moved(const Transform& transform, Vertex point) {
  if (!transform) return std::nullopt;
  transform({&point, 1});
  return has_place(point) ? std::optional(point) : std::nullopt;
}

class Globe {
 public:
  explicit Globe(OGRSpatialReferenceH projected) {
    const Crs lon_lat(GDAL(OSRCloneGeogCS)(projected));
    if (!lon_lat) return;
    GDAL(OSRSetAxisMappingStrategy)(lon_lat.get(), OAMS_TRADITIONAL_GIS_ORDER);
    unproject_ = transform_between(projected, lon_lat.get());
    project_ = transform_between(lon_lat.get(), projected);
    radians_per_unit_ = GDAL(OSRGetAngularUnits)(lon_lat.get(), nullptr);
    equator_m_ = GDAL(OSRGetSemiMajor)(lon_lat.get(), nullptr);
    squash_ = std::pow(GDAL(OSRGetSemiMinor)(lon_lat.get(), nullptr) / equator_m_, 2);
  }

  [[nodiscard]] std::optional<Vertex> degrees_at(double x, double y) const {
    const auto place = moved(unproject_, {x, y});
    const double degrees = radians_per_unit_ / radians_per_degree;
    return place ? std::optional(Vertex{place->x * degrees, place->y * degrees}) : std::nullopt;
  }

  // Beyond the edge of a world map, PROJ often gives a place from its other side.
  [[nodiscard]] bool returns_to(double x, double y, double tolerance) const {
    const auto place = moved(unproject_, {x, y});
    const auto back = place ? moved(project_, *place) : std::nullopt;
    return back && std::hypot(back->x - x, back->y - y) < tolerance;
  }

  // In metres from the globe's centre.
  [[nodiscard]] std::optional<Vector> point_at(double x, double y) const {
    const auto place = moved(unproject_, {x, y});
    if (!place) return {};
    const double lon = place->x * radians_per_unit_;
    const double lat = place->y * radians_per_unit_;
    const double normal_m = equator_m_ / std::sqrt(1 - (1 - squash_) * std::pow(std::sin(lat), 2));
    return Vector{normal_m * std::cos(lat) * std::cos(lon),
                  normal_m * std::cos(lat) * std::sin(lon), normal_m * squash_ * std::sin(lat)};
  }

 private:
  Transform unproject_;
  Transform project_;
  double radians_per_unit_ = 0;
  double equator_m_ = 0;
  double squash_ = 1;  // The square of the polar radius over the equatorial one.
};

// From the sides of a square on the map, as they lie on the ground.
LocalScale scale_of_square(const Vector& east, const Vector& north, double side_m) {
  const auto dot = [side_m](const Vector& a, const Vector& b) {
    return (a[0] * b[0] + a[1] * b[1] + a[2] * b[2]) / (side_m * side_m);
  };
  // The semi-axes of the ellipse that a circle on the map is on the ground.
  const double area =
      std::sqrt(dot(east, east) * dot(north, north) - dot(east, north) * dot(east, north));
  const double squares = dot(east, east) + dot(north, north);
  const double longest =
      (std::sqrt(squares + 2 * area) + std::sqrt(std::max(0.0, squares - 2 * area))) / 2;
  const double least = 1 / longest;
  const double most = longest / area;
  return {1 / area, most - 1 > 1 - least ? most : least};
}

LocalScale scale_at(const Globe& globe, double x, double y, double side) {
  const auto step = [&](double across, double up) -> std::optional<Vector> {
    const auto from = globe.point_at(x - across / 2, y - up / 2);
    const auto to = globe.point_at(x + across / 2, y + up / 2);
    if (!from || !to) return std::nullopt;
    return Vector{(*to)[0] - (*from)[0], (*to)[1] - (*from)[1], (*to)[2] - (*from)[2]};
  };
  const auto of_square = [&](double share) {
    const auto east = step(share * side, 0);
    const auto north = step(0, share * side);
    return east && north ? scale_of_square(*east, *north, share * square_side_m)
                         : LocalScale{NAN, NAN};
  };
  const LocalScale usual = of_square(1);
  // Next to a pole the square's sides are bent on the ground, so it may only seem to lose area.
  if (std::abs(usual.area - 1) > negligible_distortion) {
    const LocalScale finer = of_square(1e-3);
    if (std::abs(finer.area - 1) < negligible_distortion) return finer;
  }
  return usual;
}

using Cell = std::array<int64_t, 2>;

// The last cell on the Earth, on the way from one that is to one that is not.
Cell last_on_the_earth(Cell on, Cell off, const auto& is_on_the_earth) {
  while (std::max(std::abs(on[0] - off[0]), std::abs(on[1] - off[1])) > 1) {
    const Cell between{(on[0] + off[0]) / 2, (on[1] + off[1]) / 2};
    (is_on_the_earth(between) ? on : off) = between;
  }
  return on;
}

// Some of the outermost middles, and of those whose windows end at the Earth's edge or lie on it.
std::vector<Cell> outermost_of(const Rect& middles, int64_t reach, Shape map,
                               const auto& is_on_the_earth) {
  const auto cols = middles_to_try(middles.col, middles.end_col() - 1, reach, map.cols);
  const auto rows = middles_to_try(middles.row, middles.end_row() - 1, reach, map.rows);
  std::vector<Cell> found;
  for (int64_t y = 0; y < std::ssize(rows); ++y) {
    for (int64_t x = 0; x < std::ssize(cols); ++x) {
      const Cell cell{cols[x], rows[y]};
      if (!is_on_the_earth(cell)) continue;
      for (const auto& [across, down] : {Cell{-1, 0}, {1, 0}, {0, -1}, {0, 1}}) {
        if (std::min(x + across, y + down) < 0 || x + across == std::ssize(cols) ||
            y + down == std::ssize(rows)) {
          found.push_back(cell);
        } else if (const Cell next{cols[x + across], rows[y + down]}; !is_on_the_earth(next)) {
          const auto [col, row] = last_on_the_earth(cell, next, is_on_the_earth);
          found.push_back({col, row});
          found.push_back({std::clamp(col - across * reach, cols.front(), cols.back()),
                           std::clamp(row - down * reach, rows.front(), rows.back())});
        }
      }
    }
  }
  return found;
}

std::array<std::array<double, 2>, 4> corners_times(double factor, const MapInfo& map) {
  std::array<std::array<double, 2>, 4> corners{};
  for (int64_t i = 0; i < 4; ++i) {
    const auto [x, y] = transformed(map.transform, static_cast<double>(i % 2 * map.shape.cols),
                                    static_cast<double>(i < 2 ? 0 : map.shape.rows));
    corners[i] = {factor * x, factor * y};
  }
  return corners;
}

}  // namespace

std::vector<LocalScale> local_scales(const MapInfo& map, OGRSpatialReferenceH crs) {
  const Globe globe(crs);
  const double side = square_side_m / GDAL(OSRGetLinearUnits)(crs, nullptr);
  const auto scales_at = [&](int64_t per_side) {
    const auto cell_at = [&](int64_t step, int64_t cells) {
      return 0.5 + static_cast<double>((cells - 1) * step) / static_cast<double>(per_side - 1);
    };
    std::vector<LocalScale> on_the_earth;
    std::vector<LocalScale> anywhere;
    for (int64_t i = 0; i < per_side * per_side; ++i) {
      const auto [x, y] = transformed(map.transform, cell_at(i % per_side, map.shape.cols),
                                      cell_at(i / per_side, map.shape.rows));
      anywhere.push_back(scale_at(globe, x, y, side));
      on_the_earth.push_back(globe.returns_to(x, y, 10 * side) ? anywhere.back()
                                                               : LocalScale{NAN, NAN});
    }
    const auto is_known = [](const LocalScale& scale) { return scale.area > 0; };
    return std::ranges::any_of(on_the_earth, is_known) ? on_the_earth : anywhere;
  };
  // Most maps are so small that a few places tell all, and the rest would take milliseconds.
  constexpr double small_m = 5e5;
  const double span_m = std::hypot(map.cell.width_m * static_cast<double>(map.shape.cols),
                                   map.cell.height_m * static_cast<double>(map.shape.rows));
  if (span_m < small_m) {
    std::vector<LocalScale> few = scales_at(5);
    if (!Distortion::over(few).spoils().any()) return few;
  }
  return scales_at(scales_per_side);
}

Distortion distortion_of_outermost_windows(const MapInfo& map, OGRSpatialReferenceH crs,
                                           const Rect& middles, int64_t reach) {
  constexpr int64_t parts = 2;
  const Globe globe(crs);
  const double side = square_side_m / GDAL(OSRGetLinearUnits)(crs, nullptr);
  const auto is_on_the_earth = [&](const Cell& cell) {
    const auto [x, y] = map.centre_of(cell[0], cell[1]);
    return globe.returns_to(x, y, 10 * side);
  };
  Distortion worst;
  for (const auto& [col, row] : outermost_of(middles, reach, map.shape, is_on_the_earth)) {
    const Rect window = intersect(grown({col, row, 1, 1}, reach), map.rect());
    std::vector<LocalScale> scales;
    for (int64_t i = 0; i < (parts + 1) * (parts + 1); ++i) {
      const Cell cell{window.col + (window.cols - 1) * (i % (parts + 1)) / parts,
                      window.row + (window.rows - 1) * (i / (parts + 1)) / parts};
      const auto [x, y] = map.centre_of(cell[0], cell[1]);
      if (is_on_the_earth(cell)) scales.push_back(scale_at(globe, x, y, side));
    }
    worst = std::ranges::max(worst, Distortion::over(scales), {}, &Distortion::unevenness);
  }
  return worst;
}

bool confirms_ground(const MapInfo& map, OGRSpatialReferenceH crs) {
  const Globe globe(crs);
  const LonLatGrid& grid = map.ground->grid();
  const double cols = 1 / grid.col_step_deg;  // To a degree.
  // Older versions of PROJ lay the equidistant cylinder on a sphere, and newer ones on the
  // ellipsoid. A file does not say which made it, and sizes differ by under 1%, so both will do.
  const double leeway = map.ground->spacing() == RowSpacing::even ? grid.flattening : 0;
  for (const double share : {0.1, 0.5, 0.9}) {
    const double line = share * static_cast<double>(map.shape.rows);
    const double y = map.transform[3] + line * map.transform[5];
    const auto west = globe.degrees_at(map.transform[0], y);
    const auto east = globe.degrees_at(map.transform[0] + cols * map.transform[1], y);
    const double latitude = latitude_on_cylinder(
        map.ground->spacing(), grid.top_deg + line * grid.row_step_deg, grid.flattening);
    if (!west || !east) return false;
    const double apart = std::abs(std::remainder(east->x - west->x, 360));
    if (!(std::abs(west->y - latitude) < 1e-3 + 200 * leeway)) return false;
    if (!(std::abs(apart - 1) < 1e-5 + leeway)) return false;
  }
  return true;
}

// A corner at zero is a sign that the map's place was made up, as for a simulated landscape.
bool is_beside_the_origin(const MapInfo& map) {
  return std::ranges::all_of(corners_times(1, map), [](const std::array<double, 2>& corner) {
    return std::hypot(corner[0], corner[1]) < 2e4 && corner[0] != 0 && corner[1] != 0;
  });
}

bool looks_like_kilometres(const MapInfo& map, OGRSpatialReferenceH crs) {
  if (!is_beside_the_origin(map) || GDAL(OSRGetLinearUnits)(crs, nullptr) != 1) return false;
  const Globe globe(crs);
  // A polar grid has its origin within its area, but there is no land cover to map within 500 km
  // of a pole. No such map has cells of 100 km.
  if (const auto origin = globe.degrees_at(0, 0); origin && std::abs(origin->y) > 89.9) {
    const auto is_far = [](const auto& corner) { return std::hypot(corner[0], corner[1]) > 5e5; };
    return std::hypot(map.transform[1], map.transform[4]) < 100 &&
           std::ranges::any_of(corners_times(1000, map), is_far);
  }
  double west = 0;
  double south = 0;
  double east = 0;
  double north = 0;
  const bool has_area = GDAL(OSRGetAreaOfUse)(crs, &west, &south, &east, &north, nullptr) != 0 &&
                        std::abs(west) <= 180;
  // A false easting lies near the middle of the CRS's land, and puts the origin well off it.
  const double middle_x = GDAL(OSRGetNormProjParm)(crs, SRS_PP_FALSE_EASTING, 0, nullptr);
  const bool has_false_origin = middle_x >= 1e5;
  const auto is_within = [&](const std::array<double, 2>& point, double margin_deg) {
    if (!has_area) return has_false_origin && std::abs(point[0] - middle_x) < 0.9 * middle_x;
    const auto place = globe.degrees_at(point[0], point[1]);
    const double half_deg = (east > west ? east - west : 360 + east - west) / 2;
    return place && place->y > south - margin_deg && place->y < north + margin_deg &&
           std::abs(std::remainder(place->x - west - half_deg, 360)) < half_deg + margin_deg;
  };
  const auto [x, y] = map.centre_of(map.shape.cols / 2, map.shape.rows / 2);
  // The corners of a country's map reach well beyond the country.
  const auto is_near = [&](const auto& corner) { return is_within(corner, 30); };
  return (has_false_origin || !is_within({x, y}, 0.5)) && is_within({1000 * x, 1000 * y}, 0.5) &&
         (!has_area || std::ranges::all_of(corners_times(1000, map), is_near));
}

bool edges_meet(const MapInfo& map, OGRSpatialReferenceH crs) {
  const Globe globe(crs);
  const auto distance_m = [](const Vector& a, const Vector& b) {
    return std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);
  };
  // The centres of a row's first and last cells are then neighbours: one cell apart, give or take
  // half a cell, and with the second cell of the row further away from the last.
  for (int down = 1; down < steps_per_side; ++down) {
    const auto centre = [&](int64_t col) {
      const auto [x, y] = map.centre_of(col, (map.shape.rows - 1) * down / steps_per_side);
      return globe.point_at(x, y);
    };
    const auto first = centre(0);
    const auto second = centre(1);
    const auto last = centre(map.shape.cols - 1);
    if (!first || !second || !last) return false;
    const double cell_m = distance_m(*first, *second);
    if (!(std::abs(distance_m(*last, *first) / cell_m - 1) < 0.5) ||
        distance_m(*last, *second) < 1.25 * cell_m) {
      return false;
    }
  }
  return true;
}

std::optional<std::array<double, 2>> centre_on_globe(const MapInfo& map, OGRSpatialReferenceH crs) {
  const Crs lon_lat = crs_from("EPSG:4326");
  const auto [x, y] = map.centre_of(map.shape.cols / 2, map.shape.rows / 2);
  const auto centre = moved(transform_between(crs, lon_lat.get()), {x, y});
  if (!centre || std::abs(centre->x) > 360 || std::abs(centre->y) > 90) return {};
  return std::array{centre->x, centre->y};
}

}  // namespace patchcensus
