#include "raster/region_geometry.h"

#include <algorithm>
#include <cmath>

namespace patchcensus {
namespace {

struct DestroyTransformation {
  void operator()(OGRCoordinateTransformationH transformation) const {
    GDAL(OCTDestroyCoordinateTransformation)(transformation);
  }
};
using Transformation = std::unique_ptr<void, DestroyTransformation>;

// How many of the ring's vertices have no place in the new CRS.
size_t move_ring(Ring& ring, const Transformation& transformation) {
  std::vector<double> x(ring.size());
  std::vector<double> y(ring.size());
  std::vector<int> moved(ring.size());
  std::ranges::transform(ring, x.begin(), &Vertex::x);
  std::ranges::transform(ring, y.begin(), &Vertex::y);
  GDAL(OCTTransformEx)
  (transformation.get(), static_cast<int>(ring.size()), x.data(), y.data(), nullptr, moved.data());
  for (size_t i = 0; i < ring.size(); ++i) ring[i] = {x[i], y[i]};
  return std::ranges::count(moved, 0);
}

OGREnvelope envelope_of(const Ring& ring) {
  OGREnvelope envelope;
  for (const Vertex& v : ring) envelope.Merge(v.x, v.y);
  return envelope;
}

// A projection can tear a polygon on the far side of the globe, or wrap it around the whole map.
// So whether one is far from the map is judged before it is moved.
class Horizon {
 public:
  Horizon(const MapInfo& map, OGRSpatialReferenceH map_crs, OGRSpatialReferenceH drawn_crs)
      : turn_(GDAL(OSRIsGeographic)(drawn_crs) != 0 ? 360 : 0) {
    if (map.rect().empty()) return;
    for (const int64_t col : {int64_t{-1}, map.shape.cols}) {
      for (const int64_t row : {int64_t{-1}, map.shape.rows}) {
        const auto [x, y] = map.centre_of(col, row);
        map_.Merge(x, y);
      }
    }
    const Transformation back(GDAL(OCTNewCoordinateTransformation)(map_crs, drawn_crs));
    is_known_ =
        back && GDAL(OCTTransformBounds)(back.get(), map_.MinX, map_.MinY, map_.MaxX, map_.MaxY,
                                         &as_drawn_.MinX, &as_drawn_.MinY, &as_drawn_.MaxX,
                                         &as_drawn_.MaxY, /*densify_pts=*/100) != 0;
    if (as_drawn_.MaxX < as_drawn_.MinX) as_drawn_.MaxX += turn_;
  }

  // Further than its own size, and so out of reach even of edges that a projection has bent.
  [[nodiscard]] bool is_far(const Ring& drawn) const {
    const OGREnvelope box = envelope_of(drawn);
    const double size = std::max(box.MaxX - box.MinX, box.MaxY - box.MinY);
    const auto is_apart = [&](double shift) {
      return std::max({box.MinX + shift - as_drawn_.MaxX, as_drawn_.MinX - box.MaxX - shift,
                       box.MinY - as_drawn_.MaxY, as_drawn_.MinY - box.MaxY}) > size + margin();
    };
    return is_known_ && is_apart(0) && is_apart(turn_) && is_apart(-turn_);
  }

  [[nodiscard]] bool may_cover_map(const Ring& moved) const {
    return envelope_of(moved).Intersects(map_) != 0;
  }

 private:
  [[nodiscard]] double margin() const {
    return std::max(as_drawn_.MaxX - as_drawn_.MinX, as_drawn_.MaxY - as_drawn_.MinY) / 10;
  }

  double turn_;  // What may be added to a longitude.
  OGREnvelope map_;
  OGREnvelope as_drawn_;
  bool is_known_ = false;
};

// Leaves out the polygons that are off the map and that its CRS cannot show.
Result<> move_region(Region& region, const Transformation& transformation, const Horizon& horizon) {
  for (Polygon& polygon : region.polygons) {
    const bool is_far = horizon.is_far(polygon.front());
    size_t lost = 0;
    for (Ring& ring : polygon) lost += move_ring(ring, transformation);
    if (is_far && (lost > 0 || horizon.may_cover_map(polygon.front()))) polygon.clear();
    if (is_far || lost == 0) continue;
    return fail(Problem::bad_input,
                "The region '{}' reaches beyond what the map's projection can show; clip it to the "
                "map, as with ogr2ogr -clipsrc.",
                region.name);
  }
  std::erase(region.polygons, Polygon());
  return {};
}

// GeoJSON that names no CRS is in degrees by definition, whatever its author meant.
Result<> check_degrees(const std::vector<Region>& regions, OGRSpatialReferenceH crs) {
  if (GDAL(OSRIsGeographic)(crs) == 0) return {};
  const auto is_astray = [](Vertex v) { return std::abs(v.x) > 400 || std::abs(v.y) > 100; };
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) {
      if (std::ranges::none_of(polygon.front(), is_astray)) continue;
      return fail(
          Problem::bad_input,
          "The region '{}' should be in longitude and latitude, but its coordinates are too "
          "large; name its true CRS, as with ogr2ogr -a_srs.",
          region.name);
    }
  }
  return {};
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
  const std::string code = authority + ":" + text_of(GDAL(OSRGetAuthorityCode)(crs.get(), nullptr));
  const Crs named = crs_from(code);
  if (named && GDAL(OSRIsSame)(crs.get(), named.get()) != 0) return code;
  return std::nullopt;
}

Result<> check_polygons(const std::vector<Region>& regions) {
  TRY(load_gdal());
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) {
      GDAL(CPLErrorReset)();
      if (GDAL(OGR_G_IsValid)(geometry_of({&polygon, 1}).get()) != 0) continue;
      return invalid_polygon(region.name, text_of(GDAL(CPLGetLastErrorMsg)()));
    }
  }
  return {};
}

Result<std::vector<Region>> reproject(RegionLayer layer, const MapInfo& map) {
  if (layer.crs.empty() || map.crs_wkt.empty()) return std::move(layer.regions);
  TRY(load_gdal());
  const ErrorTrap trap;
  const Crs from = crs_from(layer.crs);
  const Crs to = crs_from(map.crs_wkt);
  if (from) TRY(check_degrees(layer.regions, from.get()));
  if (from && to && GDAL(OSRIsSame)(from.get(), to.get()) != 0) return std::move(layer.regions);
  const Transformation transformation(
      from && to ? GDAL(OCTNewCoordinateTransformation)(from.get(), to.get()) : nullptr);
  if (!transformation) {
    return fail(Problem::bad_input,
                "The regions cannot be moved from their CRS into the map's ({}); check their CRS.",
                trap.reason());
  }
  const Horizon horizon(map, to.get(), from.get());
  for (Region& region : layer.regions) TRY(move_region(region, transformation, horizon));
  return std::move(layer.regions);
}

}  // namespace patchcensus
