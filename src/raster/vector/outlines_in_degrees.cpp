#include "raster/vector/outlines_in_degrees.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace patchcensus {
namespace {

// A longer step in longitude is a jump to the other side of the Earth, or passes right by a pole.
constexpr double longest_true_step_degrees = 90;

double shorter_side_of_cells(const Geotransform& t) {
  return std::min(std::hypot(t[1], t[4]), std::hypot(t[2], t[5]));
}

}  // namespace

OutlinesInDegrees::OutlinesInDegrees(const MapInfo& map, OGRSpatialReferenceH crs)
    : cell_side_(shorter_side_of_cells(map.transform)),
      is_geographic_(GDAL(OSRIsGeographic)(crs) != 0),
      to_wgs84_(transform_between(crs, crs_from("OGC:CRS84").get())) {}

bool OutlinesInDegrees::prepare(OGRGeometryH outline) const {
  constexpr double cells_between_vertices = 16;
  GDAL(OGR_G_Segmentize)(outline, is_geographic_ ? longest_true_step_degrees / 2
                                                 : cells_between_vertices * cell_side_);
  if (!to_wgs84_) return true;  // The driver will say why.
  double step = longest_step_degrees(outline);
  // Near a pole, even so short an edge bends by more than a cell.
  if (constexpr double sharp_bend_degrees = 5; step > sharp_bend_degrees && !is_geographic_) {
    GDAL(OGR_G_Segmentize)(outline, cell_side_);
    step = longest_step_degrees(outline);
  }
  return step <= longest_true_step_degrees;
}

OGRGeometryH OutlinesInDegrees::cut_at_antimeridian(OGRGeometryH line) const {
  const Vertex start{GDAL(OGR_G_GetX)(line, 0), GDAL(OGR_G_GetY)(line, 0)};
  const Vertex end{GDAL(OGR_G_GetX)(line, 1), GDAL(OGR_G_GetY)(line, 1)};
  const bool crosses = to_wgs84_ && std::abs(longitude_of(start) - longitude_of(end)) > 180;
  if (!crosses) return line;
  GDAL(OGR_G_DestroyGeometry)(line);
  OGRGeometryH parts = GDAL(OGR_G_CreateGeometry)(wkbMultiLineString);
  for (const auto& ends : {std::array{start, last_on_the_side_of(start, end)},
                           std::array{last_on_the_side_of(end, start), end}}) {
    OGRGeometryH part = GDAL(OGR_G_CreateGeometry)(wkbLineString);
    for (const Vertex point : ends) GDAL(OGR_G_AddPoint_2D)(part, point.x, point.y);
    GDAL(OGR_G_AddGeometryDirectly)(parts, part);
  }
  return parts;
}

// From -180 to 180, as the drivers write it.
double OutlinesInDegrees::longitude_of(Vertex point) const {
  std::vector<Vertex> points{point};
  to_wgs84_(points);
  return std::remainder(points[0].x, 360);
}

// By bisection. It stops a centimetre short, or a driver might round it to the other side.
Vertex OutlinesInDegrees::last_on_the_side_of(Vertex start, Vertex end) const {
  const double side = std::copysign(1, longitude_of(start));
  for (int step = 0; step < 40; ++step) {
    const Vertex middle{(start.x + end.x) / 2, (start.y + end.y) / 2};
    const double degrees = side * longitude_of(middle);
    (degrees >= 0 && degrees < 180 - 1e-7 ? start : end) = middle;
  }
  return start;
}

// Infinite if a vertex lies beyond 180 degrees. One that has no place is left to the driver.
double OutlinesInDegrees::longest_step_degrees(OGRGeometryH part) const {
  double longest = 0;
  const int count = GDAL(OGR_G_GetGeometryCount)(part);
  for (int i = 0; i < count; ++i) {
    longest = std::max(longest, longest_step_degrees(GDAL(OGR_G_GetGeometryRef)(part, i)));
  }
  std::vector<Vertex> ring(count == 0 ? GDAL(OGR_G_GetPointCount)(part) : 0);
  if (ring.empty()) return longest;
  GDAL(OGR_G_GetPoints)(part, &ring[0].x, sizeof(Vertex), &ring[0].y, sizeof(Vertex), nullptr, 0);
  to_wgs84_(ring);
  constexpr double rounding_degrees = 1e-6;
  for (size_t i = 1; i < ring.size(); ++i) {
    if (std::abs(ring[i].x) > 180 + rounding_degrees) return INFINITY;
    longest = std::fmax(longest, std::abs(ring[i].x - ring[i - 1].x));
  }
  return longest;
}

}  // namespace patchcensus
