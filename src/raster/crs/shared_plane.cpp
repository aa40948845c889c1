#include "raster/crs/shared_plane.h"

#include "grid/projection_period.h"
#include "raster/crs/crs_pair.h"
#include "raster/crs/crs_text.h"
#include "raster/sandboxed/crs_questions.h"
#include "regions/geojson.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

bool is_plain_lon_lat(const std::string& crs) {
  thread_local std::string last_that_was = "EPSG:4326";  // Reading a WKT takes some microseconds.
  if (crs == last_that_was || crs == lon_lat_crs || crs == "EPSG:4326") return true;
  if (!is_wgs84_in_degrees(crs) || crs_names_a_file(crs)) return false;
  last_that_was = crs;
  return true;
}

bool never_repeats(const std::string& wkt) {
  return wkt.starts_with("PROJCRS[") && period_in_wkt(wkt) == 0 &&
         !may_span_an_unusual_cylinder(wkt, unbounded);
}

}  // namespace

std::optional<Plane> shared_plane(const std::string& drawn_crs, const std::string& map_wkt) {
  if (map_wkt.empty() || (drawn_crs.empty() && never_repeats(map_wkt))) return Plane();
  const bool is_lon_lat = is_plain_lon_lat(drawn_crs);
  if ((is_lon_lat || drawn_crs.empty()) && is_plain_lon_lat(map_wkt)) return lon_lat_plane(360);
  const bool is_usual = drawn_crs.find('[') == drawn_crs.npos || drawn_crs == map_wkt;
  if (is_lon_lat || !is_usual || !uses_sandboxes()) return std::nullopt;
  const auto answer = ask_about_crs(Operation::shared_plane, drawn_crs, map_wkt);
  if (!answer || answer->empty()) return std::nullopt;
  const auto plane = Reader(*answer).fixed<Plane>();
  return std::isfinite(plane.period) ? std::optional(plane) : std::nullopt;
}

Result<std::string> answer_about_plane(const std::string& drawn_crs, const std::string& map_wkt) {
  TRY(load_gdal());
  const ErrorTrap ignored;
  const Crs map = crs_from(map_wkt);
  const Crs drawn = crs_from(drawn_crs.empty() ? map_wkt : drawn_crs);
  Writer out;
  if (map && drawn && GDAL(OSRIsSame)(drawn.get(), map.get()) != 0) out.fixed(plane_of(map.get()));
  return out.take();
}

}  // namespace patchcensus
