#include "raster/crs/crs_pair.h"

#include <algorithm>
#include <cctype>
#include <numbers>

#include "raster/crs/crs_text.h"

namespace patchcensus {
namespace {

constexpr double earth_radius_m = 6.371e6;

// GDAL's short cut for Web Mercator takes one turn of the Earth off x at a time, and nothing can
// interrupt it. The limit leaves room for a CRS in millimetres.
bool is_within_reach(Vertex point) {
  constexpr double farthest = 1e11;
  return std::abs(point.x) <= farthest && std::abs(point.y) <= farthest;
}

// Takes `handle` over. Null if that is.
Transform transform_with(OGRCoordinateTransformationH handle) {
  if (handle == nullptr) return nullptr;
  const std::shared_ptr<void> owned(handle, GDAL(OCTDestroyCoordinateTransformation));
  return [owned](std::span<Vertex> points) {
    std::vector<double> x(points.size());
    std::vector<double> y(points.size());
    std::vector<int> moved(points.size());
    // GDAL passes over a point at infinity, but not one at NaN.
    for (size_t i = 0; i < points.size(); ++i) {
      x[i] = is_within_reach(points[i]) ? points[i].x : HUGE_VAL;
      y[i] = is_within_reach(points[i]) ? points[i].y : HUGE_VAL;
    }
    GDAL(OCTTransformEx)
    (owned.get(), static_cast<int>(points.size()), x.data(), y.data(), nullptr, moved.data());
    for (size_t i = 0; i < points.size(); ++i) {
      const bool is_moved = moved[i] != 0 && is_within_reach(points[i]) && has_place({x[i], y[i]});
      points[i] = is_moved ? Vertex{x[i], y[i]} : Vertex{NAN, NAN};
    }
  };
}

// The official definition knows the CRS's area of use, which helps to choose a datum shift. But the
// authority and code may be a stranger's, so they must be plain words that spell no path or URL.
bool may_be_looked_up(OGRSpatialReferenceH crs) {
  const std::string words = text_of(GDAL(OSRGetAuthorityName)(crs, nullptr)) +
                            text_of(GDAL(OSRGetAuthorityCode)(crs, nullptr));
  return std::ranges::all_of(words, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '-' || c == '.' || c == ' ';
  });
}

// A dataset's CRS has not passed through crs_from(), and may hold any area of use.
Crs fit_for_proj(OGRSpatialReferenceH crs) {
  if (crs == nullptr) return nullptr;
  const std::string wkt = wkt_of(crs);
  return with_sound_areas_of_use(wkt) == wkt ? Crs(GDAL(OSRClone)(crs)) : crs_from(wkt);
}

// Every transformation is made here.
OGRCoordinateTransformationH new_transformation(OGRSpatialReferenceH from,
                                                OGRSpatialReferenceH to) {
  const Crs source = fit_for_proj(from);
  const Crs target = fit_for_proj(to);
  if (!source || !target) return nullptr;
  const bool is_safe = may_be_looked_up(source.get()) && may_be_looked_up(target.get());
  const ThreadSetting lookup(look_up_authorities, is_safe ? "YES" : "NO");
  return GDAL(OCTNewCoordinateTransformation)(source.get(), target.get());
}

Crs lon_lat_of(OGRSpatialReferenceH crs) {
  Crs lon_lat(GDAL(OSRCloneGeogCS)(crs));
  if (lon_lat) GDAL(OSRSetAxisMappingStrategy)(lon_lat.get(), OAMS_TRADITIONAL_GIS_ORDER);
  return lon_lat;
}

// In the CRS's own unit. Files spell out the size of that unit to differing numbers of digits.
double full_turn(OGRSpatialReferenceH lon_lat) {
  const double turn = 2 * std::numbers::pi / GDAL(OSRGetAngularUnits)(lon_lat, nullptr);
  return std::abs(turn - std::round(turn)) < 1e-6 ? std::round(turn) : turn;
}

// A projection is cylindrical if x depends on longitude alone and y on latitude alone. Then three
// meridians that divide the Earth equally are evenly spaced, wherever the projection is cut.
double period_of_projection(OGRSpatialReferenceH crs) {
  const Crs lon_lat = lon_lat_of(crs);
  const Transform project = transform_between(lon_lat.get(), crs);
  if (!project) return 0;
  const double third = full_turn(lon_lat.get()) / 3;
  std::vector<Vertex> points;
  for (const double lat : {0.0, third / 3}) {
    for (const double lon : {-third, 0.0, third}) points.push_back({lon, lat});
  }
  project(points);
  const double period = 1.5 * box_around(points).width();
  const auto is_close = [&](double a, double b) { return std::abs(a - b) < 1e-9 * period; };
  for (size_t i = 0; i < 3; ++i) {
    if (!is_close(points[i].x, points[i + 3].x) || !is_close(points[i + 3].y, points[3].y))
      return 0;
  }
  return period;
}

Transform round_the_earth(OGRSpatialReferenceH crs) {
  if (GDAL(OSRIsProjected)(crs) == 0) return nullptr;
  const Crs lon_lat = lon_lat_of(crs);
  const Transform there = transform_between(crs, lon_lat.get());
  const Transform back = transform_between(lon_lat.get(), crs);
  if (!there || !back) return nullptr;
  return [there, back](std::span<Vertex> points) {
    there(points);
    back(points);
  };
}

}  // namespace

Transform transform_between(OGRSpatialReferenceH from, OGRSpatialReferenceH to) {
  return transform_with(new_transformation(from, to));
}

Plane plane_of(OGRSpatialReferenceH crs) {
  if (GDAL(OSRIsGeographic)(crs) == 0) {
    return {.period = period_of_projection(crs),
            .metres_per_unit = GDAL(OSRGetLinearUnits)(crs, nullptr)};
  }
  return lon_lat_plane(full_turn(crs));
}

Plane lon_lat_plane(double turn) {
  return {turn, turn / 4, 2 * std::numbers::pi * earth_radius_m / turn};
}

std::optional<CrsPair> crs_pair(OGRSpatialReferenceH drawn, OGRSpatialReferenceH map) {
  OGRCoordinateTransformationH forward = new_transformation(drawn, map);
  if (forward == nullptr) return std::nullopt;
  CrsPair pair{plane_of(drawn), plane_of(map), transform_with(forward),
               transform_with(GDAL(OCTGetInverse)(forward)), round_the_earth(map)};
  if (!pair.to_drawn) return std::nullopt;
  return pair;
}

Transform to_lon_lat(OGRSpatialReferenceH crs) {
  return transform_between(crs, lon_lat_of(crs).get());
}

}  // namespace patchcensus
