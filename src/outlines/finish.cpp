#include "outlines/finish.h"

#include "outlines/trace.h"

namespace patchcensus {
namespace {

// An outline becomes one value in one page of a Parquet file. This many vertices take up to 116 MB
// there, which is already more than a GIS can handle well.
constexpr uint64_t max_vertices = 5'000'000;

tl::unexpected<Error> too_many_vertices(const PatchFacts& patch) {
  return fail(Problem::bad_input,
              "A patch of class {} near row {}, column {} has an outline of over 5 million "
              "vertices, which would cost too much; leave out a class with --patch-classes, or cut "
              "the patches with --grid or a window.",
              patch.code, row_of(patch.first), col_of(patch.first));
}

}  // namespace

bool may_have_too_many_vertices(uint64_t corners) {
  return 2 * corners > max_vertices;  // A pinch is two vertices.
}

// Vertices on the rim may yet cancel, but those inside are final.
Result<> check_outline_so_far(const PatchFacts& patch, const Rect& rect, Corners& corners) {
  simplify(corners);
  if (vertices_inside(corners, rect) > max_vertices) return too_many_vertices(patch);
  return {};
}

Result<std::string> finish_outline(const PatchFacts& patch, Corners corners, const MapInfo& map) {
  simplify(corners);
  if (vertices_inside(corners, grown(map.rect(), 1)) > max_vertices)
    return too_many_vertices(patch);
  const auto outline = trace_outline(corners);
  if (outline && cells_within(corners) == patch.cells) return wkb_of(*outline, map.transform);
  return fail(Problem::failed,
              "The outline of the patch at row {}, column {} does not enclose its cells; please "
              "report this as a bug.",
              row_of(patch.first), col_of(patch.first));
}

}  // namespace patchcensus
