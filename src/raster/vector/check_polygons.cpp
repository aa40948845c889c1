#include "raster/vector/check_polygons.h"

#include <mutex>
#include <set>
#include <stdexcept>

#include "base/in_parallel.h"
#include "raster/vector/region_geometry.h"
#include "regions/box.h"
#include "regions/simple_ring.h"
#include "regions/threads_for_vertices.h"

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

// Outlines that were traced from a raster touch themselves and their holes at corners. What lies
// inside them is not in doubt, unless they also have a flaw that GEOS has not come to. So this
// cuts the rings wherever they meet, which must add no vertex and drop no edge.
bool only_touches_itself(const Polygon& polygon, OGRGeometryH geometry) {
  const Box outline = box_around(polygon.front());
  std::set<std::pair<double, double>> vertices;
  for (const Ring& ring : polygon) {
    for (const Vertex v : ring) vertices.emplace(v.x, v.y);
    if (!outline.contains(box_around(ring))) return false;
  }
  const Geometry rings(GDAL(OGR_G_Boundary)(geometry));
  const Geometry cut(rings ? GDAL(OGR_G_Union)(rings.get(), rings.get()) : nullptr);
  if (!cut) return false;
  for (int i = 0; i < GDAL(OGR_G_GetGeometryCount)(cut.get()); ++i) {
    OGRGeometryH piece = GDAL(OGR_G_GetGeometryRef)(cut.get(), i);
    for (const int end : {0, GDAL(OGR_G_GetPointCount)(piece) - 1}) {
      if (!vertices.contains({GDAL(OGR_G_GetX)(piece, end), GDAL(OGR_G_GetY)(piece, end)}))
        return false;
    }
  }
  return GDAL(OGR_G_Length)(cut.get()) >= (1 - 1e-9) * GDAL(OGR_G_Length)(rings.get());
}

// Nothing if there is none.
std::optional<std::string> flaw_in(const Polygon& polygon, const TimeLimit& limit) {
  static std::once_flag once;
  std::call_once(once, [] {
    using Register = void* (*)(void (*)());
    reinterpret_cast<Register>(gdal_symbol("GEOS_interruptRegisterCallback"))(interrupt_if_late);
  });
  const Geometry geometry = geometry_of({&polygon, 1});
  limit_of_this_thread = &limit;
  const bool is_valid = GDAL(OGR_G_IsValid)(geometry.get()) == 1;  // An error gives 2.
  const std::string flaw = text_of(GDAL(CPLGetLastErrorMsg)());
  const bool touches =
      flaw.starts_with("Ring Self-intersection") || flaw.starts_with("Interior is disconnected");
  const bool is_usable = is_valid || (touches && only_touches_itself(polygon, geometry.get()));
  limit_of_this_thread = nullptr;
  return is_usable ? std::nullopt : std::optional(flaw);
}

// GEOS cannot be interrupted while it tests each hole against the rings around it.
double seconds_for_holes(const Polygon& polygon) {
  constexpr double seconds_per_hole_and_vertex = 2e-9;
  const size_t vertices = count_vertices(polygon);
  return seconds_per_hole_and_vertex * static_cast<double>((polygon.size() - 1) * vertices);
}

Result<> check_region(Region& region, const TimeLimit& limit) {
  for (const Polygon& polygon : region.polygons) {
    if (is_surely_valid(polygon)) continue;
    TRY(load_gdal());
    GDAL(CPLErrorReset)();
    const bool has_time = limit.has_left(seconds_for_holes(polygon));
    if (has_time) {
      const auto flaw = flaw_in(polygon, limit);
      if (!flaw) continue;
      if (!limit.has_passed()) {
        mark_as_flawed(region, tangled_polygon(region.name, *flaw).value().message);
        return {};
      }
    }
    return fail(Problem::bad_input,
                "Checking the polygons takes too long at the region '{}'; simplify it, or cut it "
                "into several polygons.",
                region.name);
  }
  return {};
}

// Several threads share the time, and each stops at the first region that it cannot pass.
std::vector<uint8_t> pass_in_parallel(std::vector<Region>& regions, double seconds) {
  std::vector<uint8_t> has_passed(regions.size());
  const size_t threads = std::min(regions.size(), threads_for_vertices(count_vertices(regions)));
  if (threads < 2) return has_passed;
  in_parallel(threads, regions.size(), [&](auto next) {
    const TimeLimit share(seconds / static_cast<double>(threads));
    for (auto i = next(); i && check_region(regions[*i], share); i = next()) has_passed[*i] = 1;
  });
  return has_passed;
}

}  // namespace

bool are_surely_valid(const std::vector<Region>& regions) {
  std::atomic<bool> is_sure = true;
  const size_t threads = std::min(regions.size(), threads_for_vertices(count_vertices(regions)));
  in_parallel(threads, regions.size(), [&](auto next) {
    for (auto i = next(); i && is_sure; i = next()) {
      if (!std::ranges::all_of(regions[*i].polygons, is_surely_valid)) is_sure = false;
    }
  });
  return is_sure;
}

Result<> check_flaws(std::vector<Region>& regions, Flawed flawed) {
  const auto has_flaw = [](const Region& region) { return !region.flaw.empty(); };
  if (flawed == Flawed::kept || std::ranges::none_of(regions, has_flaw)) return {};
  return refusal_of(take_flawed(regions));
}

// Only the second pass refuses, so the verdict is about the first slow region whatever the threads
// did.
Result<> check_polygons(std::vector<Region>& regions, const TimeLimit& limit, Flawed flawed) {
  const auto has_passed = pass_in_parallel(regions, limit.seconds_left() / 2);
  for (size_t i = 0; i < regions.size(); ++i) {
    if (has_passed[i] == 0) TRY(check_region(regions[i], limit));
  }
  return check_flaws(regions, flawed);
}

}  // namespace patchcensus
