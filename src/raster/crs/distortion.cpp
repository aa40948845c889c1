#include "raster/crs/distortion.h"

#include <cmath>
#include <optional>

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
    radians_per_unit_ = GDAL(OSRGetAngularUnits)(lon_lat.get(), nullptr);
    equator_m_ = GDAL(OSRGetSemiMajor)(lon_lat.get(), nullptr);
    squash_ = std::pow(GDAL(OSRGetSemiMinor)(lon_lat.get(), nullptr) / equator_m_, 2);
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
  double radians_per_unit_ = 0;
  double equator_m_ = 0;
  double squash_ = 1;  // The square of the polar radius over the equatorial one.
};

double parallelogram_area(const Vector& corner, const Vector& a, const Vector& b) {
  const Vector u{a[0] - corner[0], a[1] - corner[1], a[2] - corner[2]};
  const Vector v{b[0] - corner[0], b[1] - corner[1], b[2] - corner[2]};
  return std::hypot(u[1] * v[2] - u[2] * v[1], u[2] * v[0] - u[0] * v[2],
                    u[0] * v[1] - u[1] * v[0]);
}

}  // namespace

double worst_area_distortion(const MapInfo& map, OGRSpatialReferenceH crs) {
  const Globe globe(crs);
  const double side = square_side_m / GDAL(OSRGetLinearUnits)(crs, nullptr);
  double worst = 0;
  for (int down = 0; down <= steps_per_side; ++down) {
    for (int across = 0; across <= steps_per_side; ++across) {
      const auto [x, y] = map.centre_of((map.shape.cols - 1) * across / steps_per_side,
                                        (map.shape.rows - 1) * down / steps_per_side);
      const auto corner = globe.point_at(x, y);
      const auto east = globe.point_at(x + side, y);
      const auto north = globe.point_at(x, y + side);
      if (!corner || !east || !north) continue;
      const double ratio =
          square_side_m * square_side_m / parallelogram_area(*corner, *east, *north);
      if (std::isfinite(ratio)) worst = std::max(worst, std::abs(ratio - 1));
    }
  }
  return worst;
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
