#include "raster/vector/region_geometry.h"

#include "raster/crs/crs_pair.h"
#include "raster/crs/crs_text.h"
#include "raster/crs/shared_plane.h"
#include "raster/vector/check_polygons.h"
#include "regions/off_the_map.h"
#include "regions/project.h"

namespace patchcensus {
namespace {

void mark_edges_in_doubt(std::vector<Region>& regions, const Plane& plane) {
  if (plane.period == 0) return;
  const auto is_in_doubt = [&](const Polygon& polygon) {
    return std::ranges::any_of(polygon,
                               [&](const Ring& ring) { return plane.has_edge_in_doubt(ring); });
  };
  for (Region& region : regions) {
    if (std::ranges::none_of(region.polygons, is_in_doubt)) continue;
    mark_as_flawed(region, fmt::format("The region '{}' {}", region.name, about_edge_in_doubt));
  }
}

// GeoJSON that names no CRS is in degrees by definition, whatever its author meant.
void mark_flaws_of_degrees(std::vector<Region>& regions, const Plane& plane) {
  if (!plane.is_lon_lat()) return;
  const auto is_astray = [&](Vertex v) {
    return std::abs(v.x) > 1.5 * plane.period || std::abs(v.y) > 1.1 * plane.pole_y;
  };
  for (Region& region : regions) {
    bool strays = region.disc && is_astray(region.disc->centre);
    for (const Polygon& polygon : region.polygons) {
      strays |= std::ranges::any_of(polygon.front(), is_astray);
    }
    if (!strays) continue;
    mark_as_flawed(region,
                   fmt::format("The region '{}' should be in longitude and latitude, but its "
                               "coordinates are too large; give the file its true CRS.",
                               region.name));
  }
}

// A polygon may overhang the edge of the world, as a box around a world map does. But one with
// neither a corner nor its middle on the Earth has the wrong CRS.
void mark_if_off_the_earth(std::vector<Region>& regions, const Transform& unproject) {
  if (!unproject) return;
  const auto any_has_a_place = [&](Ring points) {
    unproject(points);
    return std::ranges::any_of(points, has_place);
  };
  const auto is_on_it = [&](const Polygon& polygon) {
    return any_has_a_place({box_around(polygon[0]).centre()}) || any_has_a_place(polygon[0]);
  };
  for (Region& region : regions) {
    if (std::ranges::all_of(region.polygons, is_on_it)) continue;
    mark_as_flawed(region,
                   fmt::format("The region '{}' cannot be placed, because in its CRS it lies "
                               "off the Earth; give the file its true CRS.",
                               region.name));
  }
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

Result<std::vector<Region>> place_as_drawn(RegionLayer layer, const Plane& plane,
                                           const MapInfo& map, const Reserve& reserve_extra) {
  if (!layer.crs.empty()) mark_flaws_of_degrees(layer.regions, plane);
  mark_edges_in_doubt(layer.regions, plane);
  const Transform unmoved = [](std::span<Vertex> /*points*/) {};
  mark_regions_partly_off(layer.regions, {plane, plane, unmoved, unmoved}, map);
  if (plane.period > 0) TRY(wrap_regions(layer.regions, plane, map, reserve_extra));
  for (Region& region : layer.regions) {
    if (region.disc) region.disc->turn = plane.period;
  }
  return std::move(layer.regions);
}

Result<> Reprojector::prepare(const std::string& drawn_crs, const std::string& map_wkt) {
  if (std::tie(drawn_crs, map_wkt) == std::tie(drawn_crs_, map_wkt_)) return {};
  *this = {};
  const ErrorTrap trap;
  if (drawn_crs.empty()) {
    if (const Crs crs = crs_from(map_wkt)) pair_.map = plane_of(crs.get());
  } else {
    TRY_ASSIGN(const Crs from, read_crs(drawn_crs, "regions"));
    TRY_ASSIGN(const Crs to, read_crs(map_wkt, "map"));
    const bool is_same = GDAL(OSRIsSame)(from.get(), to.get()) != 0;
    auto pair = is_same ? CrsPair{.map = plane_of(to.get())} : crs_pair(from.get(), to.get());
    if (!pair) {
      return fail(
          Problem::bad_input,
          "The regions cannot be moved from their CRS into the map's ({}); check their CRS.",
          trap.reason());
    }
    pair_ = std::move(*pair);
    if (!is_same && GDAL(OSRIsProjected)(from.get()) != 0) unproject_ = to_lon_lat(from.get());
  }
  drawn_crs_ = drawn_crs;
  map_wkt_ = map_wkt;
  return {};
}

Result<std::vector<Region>> Reprojector::operator()(RegionLayer layer, const MapInfo& map,
                                                    const TimeLimit& limit,
                                                    const Reserve& reserve_extra) {
  if (const auto plane = shared_plane(layer.crs, map.crs_wkt)) {
    return place_as_drawn(std::move(layer), *plane, map, reserve_extra);
  }
  TRY(load_gdal());
  TRY(prepare(layer.crs, map.crs_wkt));
  if (!pair_.to_map) return place_as_drawn(std::move(layer), pair_.map, map, reserve_extra);
  const ErrorTrap ignored;
  mark_flaws_of_degrees(layer.regions, pair_.drawn);
  mark_if_off_the_earth(layer.regions, unproject_);
  mark_edges_in_doubt(layer.regions, pair_.drawn);
  for (Region& point : layer.regions) {
    if (!point.disc) continue;
    pair_.to_map({&point.disc->centre, 1});
    point.disc->turn = pair_.map.period;
  }
  if (count_vertices(layer.regions) == 0) return std::move(layer.regions);
  mark_regions_partly_off(layer.regions, pair_, map, limit);
  return project_regions(std::move(layer.regions), pair_, map, limit, reserve_extra);
}

Result<std::vector<Region>> reproject(RegionLayer layer, const MapInfo& map, const TimeLimit& limit,
                                      const Reserve& reserve_extra) {
  TRY_ASSIGN(auto regions, Reprojector()(std::move(layer), map, limit, reserve_extra));
  TRY(check_flaws(regions, Flawed::refused));
  return regions;
}

Result<> check_layer(RegionLayer& layer, Flawed flawed) {
  TRY(check_polygons(layer.regions, {}, Flawed::kept));
  TRY(load_gdal());
  const ErrorTrap ignored;
  if (const Crs crs = crs_from(layer.crs)) {
    const Plane plane = plane_of(crs.get());
    mark_flaws_of_degrees(layer.regions, plane);
    mark_edges_in_doubt(layer.regions, plane);
    if (GDAL(OSRIsProjected)(crs.get()) != 0)
      mark_if_off_the_earth(layer.regions, to_lon_lat(crs.get()));
  }
  return check_flaws(layer.regions, flawed);
}

}  // namespace patchcensus
