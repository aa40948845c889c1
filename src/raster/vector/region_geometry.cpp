#include "raster/vector/region_geometry.h"

#include "raster/crs/crs_pair.h"
#include "raster/crs/crs_text.h"
#include "regions/off_the_map.h"
#include "regions/project.h"

namespace patchcensus {
namespace {

// From 177 to -177 is 354 degrees, as GeoJSON defines it, but its author may have meant 6. There is
// no doubt about an edge that goes all the way round, or along a pole.
bool goes_the_long_way(const Ring& ring, const Plane& plane) {
  return ring.end() != std::ranges::adjacent_find(ring, [&](Vertex a, Vertex b) {
           const double turns = std::abs(a.x - b.x) / plane.period;
           return turns > 0.5 && turns < 1 - 1e-9 && std::abs(a.y + b.y) < 2 * plane.pole_y;
         });
}

// GeoJSON that names no CRS is in degrees by definition, whatever its author meant.
Result<> check_degrees(std::vector<Region>& regions, const Plane& plane) {
  if (!plane.is_lon_lat()) return {};
  const auto is_astray = [&](Vertex v) {
    return std::abs(v.x) > 1.5 * plane.period || std::abs(v.y) > 1.1 * plane.pole_y;
  };
  for (Region& region : regions) {
    bool strays = region.disc && is_astray(region.disc->centre);
    for (const Polygon& polygon : region.polygons) {
      region.goes_the_long_way |= goes_the_long_way(polygon.front(), plane);
      strays |= std::ranges::any_of(polygon.front(), is_astray);
    }
    if (strays) {
      return fail(Problem::bad_input,
                  "The region '{}' should be in longitude and latitude, but its coordinates are "
                  "too large; give the file its true CRS.",
                  region.name);
    }
  }
  return {};
}

// A polygon may overhang the edge of the world, as a box around a world map does. But one with
// neither a corner nor its middle on the Earth has the wrong CRS.
Result<> check_on_the_earth(const std::vector<Region>& regions, OGRSpatialReferenceH crs) {
  const Transform unproject = GDAL(OSRIsProjected)(crs) != 0 ? to_lon_lat(crs) : nullptr;
  if (!unproject) return {};
  const auto any_has_a_place = [&](Ring points) {
    unproject(points);
    return std::ranges::any_of(points, has_place);
  };
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) {
      const Ring& outline = polygon.front();
      if (any_has_a_place({box_around(outline).centre()}) || any_has_a_place(outline)) continue;
      return fail(Problem::bad_input,
                  "The region '{}' cannot be placed, because in its CRS it lies off the Earth; "
                  "give the file its true CRS.",
                  region.name);
    }
  }
  return {};
}

// For regions that are in the map's CRS already.
Result<std::vector<Region>> place_as_drawn(std::vector<Region> regions, const Plane& plane,
                                           const MapInfo& map, const Reserve& reserve_extra) {
  const Transform unmoved = [](std::span<Vertex> /*points*/) {};
  mark_regions_partly_off(regions, {plane, plane, unmoved, unmoved}, map);
  if (plane.period > 0) TRY(wrap_regions(regions, plane, map, reserve_extra));
  for (Region& region : regions) {
    if (region.disc) region.disc->turn = plane.period;
  }
  return regions;
}

Result<Crs> read_crs(const std::string& text, std::string_view owner) {
  if (Crs crs = crs_from(text)) return crs;
  return fail(Problem::bad_input,
              "The regions cannot be placed, because the CRS of the {} {}; "
              "give it a standard CRS, such as one with an EPSG code.",
              owner,
              crs_names_a_file(text) ? "names a file, which is not allowed" : "cannot be read");
}

}  // namespace

Geometry geometry_of(std::span<const Polygon> polygons) {
  Geometry all(GDAL(OGR_G_CreateGeometry)(wkbMultiPolygon));
  for (const Polygon& polygon : polygons) {
    OGRGeometryH part = GDAL(OGR_G_CreateGeometry)(wkbPolygon);
    for (const Ring& ring : polygon) {
      OGRGeometryH line = GDAL(OGR_G_CreateGeometry)(wkbLinearRing);
      GDAL(OGR_G_SetPoints)
      (line, static_cast<int>(ring.size()), &ring[0].x, sizeof(Vertex), &ring[0].y, sizeof(Vertex),
       nullptr, 0);
      GDAL(OGR_G_AddGeometryDirectly)(part, line);
    }
    GDAL(OGR_G_AddGeometryDirectly)(all.get(), part);
  }
  return all;
}

std::optional<std::string> code_of_crs(const std::string& wkt) {
  const Crs crs = crs_from(wkt);
  if (!crs) return std::nullopt;
  const std::string authority = text_of(GDAL(OSRGetAuthorityName)(crs.get(), nullptr));
  if (authority != "EPSG" && authority != "ESRI") return std::nullopt;
  std::string code = authority + ":" + text_of(GDAL(OSRGetAuthorityCode)(crs.get(), nullptr));
  const Crs named = crs_from(code);
  if (named && GDAL(OSRIsSame)(crs.get(), named.get()) != 0) return code;
  return std::nullopt;
}

Result<std::vector<Region>> reproject(RegionLayer layer, const MapInfo& map, const TimeLimit& limit,
                                      const Reserve& reserve_extra) {
  if (map.crs_wkt.empty()) return place_as_drawn(std::move(layer.regions), {}, map, reserve_extra);
  TRY(load_gdal());
  const ErrorTrap trap;
  if (layer.crs.empty()) {
    const Crs crs = crs_from(map.crs_wkt);
    return place_as_drawn(std::move(layer.regions), crs ? plane_of(crs.get()) : Plane(), map,
                          reserve_extra);
  }
  TRY_ASSIGN(const Crs from, read_crs(layer.crs, "regions"));
  TRY_ASSIGN(const Crs to, read_crs(map.crs_wkt, "map"));
  if (GDAL(OSRIsSame)(from.get(), to.get()) != 0) {
    const Plane plane = plane_of(to.get());
    TRY(check_degrees(layer.regions, plane));
    return place_as_drawn(std::move(layer.regions), plane, map, reserve_extra);
  }
  const auto pair = crs_pair(from.get(), to.get());
  if (!pair) {
    return fail(Problem::bad_input,
                "The regions cannot be moved from their CRS into the map's ({}); check their CRS.",
                trap.reason());
  }
  TRY(check_degrees(layer.regions, pair->drawn));
  TRY(check_on_the_earth(layer.regions, from.get()));
  if (!layer.regions.empty() && layer.regions.front().disc) {
    for (Region& point : layer.regions) {
      pair->to_map({&point.disc->centre, 1});
      point.disc->turn = pair->map.period;
    }
    return std::move(layer.regions);
  }
  mark_regions_partly_off(layer.regions, *pair, map, limit);
  return project_regions(std::move(layer.regions), *pair, map, limit, reserve_extra);
}

}  // namespace patchcensus
