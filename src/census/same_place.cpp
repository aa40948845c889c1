#include "census/same_place.h"

#include "census/edit_options.h"
#include "census/fit_to_map.h"
#include "census/square_grid.h"
#include "raster/crs/same_crs.h"
#include "regions/box.h"

namespace patchcensus {
namespace {

Result<SquareGrid> fitted_grid(Job job, MapInfo map) {
  TRY(fit_to_map(job, map));
  return square_grid(job, map);
}

// Cell sizes are often computed from a map's corners, and then differ in their last digits.
bool agree_in_cells_of(const Geotransform& cells, const Rect& rect, const Geotransform& a,
                       const Geotransform& b) {
  constexpr double tolerance_cells = 1e-3;
  const auto cell_at = [to_cells = inverse_of(cells)](const Geotransform& t, const Vertex& corner) {
    const auto [x, y] = transformed(t, corner.x, corner.y);
    return transformed(to_cells, x, y);
  };
  return a == b || std::ranges::all_of(box_of(rect).outline(), [&](const Vertex& corner) {
           const auto [col, row] = cell_at(a, corner);
           const auto [other_col, other_row] = cell_at(b, corner);
           return std::hypot(col - other_col, row - other_row) < tolerance_cells;
         });
}

bool have_same_squares(const SquareGrid& a, const SquareGrid& b, const MapInfo& map) {
  return agree_in_cells_of(map.transform, {0, 0, std::ssize(a.cols) - 1, std::ssize(a.rows) - 1},
                           a.transform, b.transform);
}

Result<> check_same_rectangles(const Job& job, const MapInfo& first, const MapInfo& other) {
  const bool has_bbox = job.request.contains("bbox");
  if (!job.window && !has_bbox && !job.grid) return {};
  TRY_ASSIGN(const bool share_a_crs, is_same_crs(first.crs_wkt, other.crs_wkt));
  if (!share_a_crs) {
    return fail(Problem::bad_input,
                "The {} would be another place here than on the first map, whose CRS differs; give "
                "the place as --regions with a CRS.",
                job.window ? "window"
                : has_bbox ? "bbox"
                           : "grid");
  }
  if (job.window && !agree_on(*job.window, first.transform, other.transform)) {
    return fail(Problem::bad_input,
                "The window counts cells, and so would be another place here than on the first "
                "map, whose grid differs; use --bbox or --regions.");
  }
  if (!job.grid) return {};
  const auto of_first = fitted_grid(job, first);
  const auto of_other = fitted_grid(job, other);
  // If the job does not fit one of them, that map's own check says so.
  if (!of_first || !of_other || have_same_squares(*of_first, *of_other, first)) return {};
  if (first.transform[1] * other.transform[1] <= 0 ||
      first.transform[5] * other.transform[5] <= 0) {
    return fail(
        Problem::bad_input,
        "The grid's squares would be numbered from another corner here than on the first map, "
        "whose rows or columns run another way; give the squares as --regions.");
  }
  return fail(Problem::bad_input,
              "The grid's squares would be other places here than on the first map, whose cells or "
              "extent differ; give a side in metres, a --grid-origin, and a --bbox that follows "
              "the grid's lines within all the "
              "maps, or give the squares as --regions.");
}

// In metres on the map, or else in the units of its coordinates, such as degrees.
std::array<double, 2> sides_of_a_cell(const MapInfo& map) {
  if (const CellSize cell = map.cell_on_the_map(); cell.known) return {cell.width_m, cell.height_m};
  const Geotransform& t = map.transform;
  return {std::hypot(t[1], t[4]), std::hypot(t[2], t[5])};
}

// In one CRS, or in degrees, equal cells are equal at each place. Otherwise they are compared as
// the job measures them, in the middle of each map.
Result<bool> have_cells_of_one_size(const Job& job, const MapInfo& a, const MapInfo& b) {
  TRY_ASSIGN(const bool share_a_crs, is_same_crs(a.crs_wkt, b.crs_wkt));
  const bool are_alike = share_a_crs || !(a.cell_on_the_map().known || b.cell_on_the_map().known);
  const auto sides = [&](const MapInfo& map) {
    if (are_alike || !map.ground || (map.is_cylindrical && job.map_units))
      return sides_of_a_cell(map);
    const auto [width, height] = circle_on(map, 0).cell_m(map.shape.rows / 2);
    return std::array{width, height};
  };
  return std::ranges::equal(sides(a), sides(b), [](double one, double other) {
    return std::abs(one - other) <= negligible_distortion * one;
  });
}

Result<> check_no_size_in_cells(const Job& job) {
  const auto refuse = [](std::string_view what, std::string_view remedy) {
    return fail(Problem::bad_input,
                "The {} counts cells, and so would have another size here than on the first map, "
                "whose cells differ; {}, or take one map at a time.",
                what, remedy);
  };
  const auto is_in_cells = [&](const char* name) {
    return job.request.contains(name) && distance_from(job.request[name]).cells > 0;
  };
  const bool implies_a_depth = job.edge_depth > 0 && !job.request.contains("edge_depth");
  if (is_in_cells("edge_depth") || implies_a_depth) {
    return refuse("edge depth", "give --edge-depth in metres, such as 100m");
  }
  if (is_in_cells("edge_width"))
    return refuse("edge width", "give --edge-width in metres, such as 100m");
  if (is_in_cells("radius")) return refuse("radius", "give --radius in metres, such as 500m");
  if (is_in_cells("side")) return refuse("moving window", "resample the maps to one cell size");
  if (sieve_of(job).value_or(Sieve()).unit_cells > 1) {
    return refuse("minimum mapping unit", "give --mmu as an area, such as 0.5ha");
  }
  return {};
}

}  // namespace

bool agree_on(const Rect& rect, const Geotransform& a, const Geotransform& b) {
  return agree_in_cells_of(a, rect, a, b);
}

Result<> check_same_place(const Job& job, const MapInfo& first, const MapInfo& other) {
  TRY(check_same_rectangles(job, first, other));
  Result<> on_any_cells = check_no_size_in_cells(job);
  if (on_any_cells) return {};
  TRY_ASSIGN(const bool are_equal, have_cells_of_one_size(job, first, other));
  return are_equal ? Result<>() : on_any_cells;
}

Result<> check_same_place(std::string_view what, const std::string& crs,
                          const std::string& first_crs, const std::string& other_crs) {
  if (!crs.empty()) return {};
  TRY_ASSIGN(const bool share_a_crs, is_same_crs(first_crs, other_crs));
  if (share_a_crs) return {};
  return fail(Problem::bad_input,
              "The {} are in a map's own coordinates, but the maps differ in their CRS; give them "
              "their CRS.",
              what);
}

Result<> check_same_place(const GivenChanges& given, const std::string& first_crs,
                          const std::string& other_crs) {
  for (const auto& [what, shapes] :
       {std::pair("edits", &given.edits), {"barriers", &given.barriers}, {"points", &given.at}}) {
    if (!shapes->empty()) TRY(check_same_place(what, shapes->crs, first_crs, other_crs));
  }
  for (const MapInfo& each : given.overlays)
    TRY(check_same_place("mask's cells", each.crs_wkt, first_crs, other_crs));
  return {};
}

}  // namespace patchcensus
