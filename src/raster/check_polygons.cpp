#include "raster/check_polygons.h"

#include <mutex>
#include <stdexcept>

#include "raster/region_geometry.h"

namespace patchcensus {
namespace {

thread_local const TimeLimit* limit_of_this_thread = nullptr;

// GEOS calls this now and then while it looks for crossing edges. Its own way to interrupt is a
// flag that all threads share, but it is also safe against an exception, which its C interface
// turns into an error.
void interrupt_if_late() {
  if (limit_of_this_thread != nullptr && limit_of_this_thread->has_passed()) {
    throw std::runtime_error("out of time");
  }
}

bool is_valid(const Polygon& polygon, const TimeLimit& limit) {
  static std::once_flag once;
  std::call_once(once, [] {
    using Register = void* (*)(void (*)());
    reinterpret_cast<Register>(gdal_symbol("GEOS_interruptRegisterCallback"))(interrupt_if_late);
  });
  const Geometry geometry = geometry_of({&polygon, 1});
  limit_of_this_thread = &limit;
  const bool valid = GDAL(OGR_G_IsValid)(geometry.get()) == 1;  // An error gives 2.
  limit_of_this_thread = nullptr;
  return valid;
}

// GEOS cannot be interrupted while it tests each hole against the rings around it.
double seconds_for_holes(const Polygon& polygon) {
  constexpr double seconds_per_hole_and_vertex = 2e-9;
  const size_t vertices = count_vertices(polygon);
  return seconds_per_hole_and_vertex * static_cast<double>((polygon.size() - 1) * vertices);
}

}  // namespace

Result<> check_polygons(const std::vector<Region>& regions, const TimeLimit& limit) {
  TRY(load_gdal());
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) {
      GDAL(CPLErrorReset)();
      const bool has_time = seconds_for_holes(polygon) <= limit.seconds_left();
      if (has_time && is_valid(polygon, limit)) continue;
      if (has_time && !limit.has_passed()) {
        return invalid_polygon(region.name, text_of(GDAL(CPLGetLastErrorMsg)()));
      }
      return fail(Problem::bad_input,
                  "Checking the polygons takes too long at the region '{}'; simplify it, or cut it "
                  "into several polygons.",
                  region.name);
    }
  }
  return {};
}

}  // namespace patchcensus
