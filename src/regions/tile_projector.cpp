#include "regions/tile_projector.h"

#include "base/in_parallel.h"
#include "regions/threads_for_vertices.h"

namespace patchcensus {
namespace {

// Asking this many cells costs about as much as the two lattices of one tile.
constexpr uint64_t max_cells_asked = 256;

// Some projections give a longitude even for the corners of a world map, which are off the Earth.
// Such a point comes back much further away than this.
constexpr double max_round_trip_m = 4000;

// The first is far more than any rounding. The second is for a projection whose inverse is only
// approximate: Robinson's is metres off. Both are far less than the above.
constexpr std::array nudges_m{0.01, 100.0};

// A change of datum that ignores heights comes back to a few centimetres.
constexpr double datum_round_trip_m = 0.1;

// PROJ moves this many vertices in about 15 ms.
constexpr double many_vertices = 50'000;

// The estimates of a small polygon take more memory than it does, so only this many have them.
constexpr size_t polygons_estimated_at_once = 50'000;

// The lists that hold a polygon take memory too.
constexpr uint64_t bytes_per_result = 48;
constexpr uint64_t bytes_per_fragment = 128;

std::array<Rect, 2> halves_of(const Rect& r) {
  if (r.cols >= r.rows) {
    return {{{r.col, r.row, r.cols / 2, r.rows},
             {r.col + r.cols / 2, r.row, r.cols - r.cols / 2, r.rows}}};
  }
  return {{{r.col, r.row, r.cols, r.rows / 2},
           {r.col, r.row + r.rows / 2, r.cols, r.rows - r.rows / 2}}};
}

// The new vertices do not depend on an edge's direction, so neighbours still share their border.
Ring densified(const Ring& ring, const Lattice& lattice) {
  Ring dense{ring.front()};
  for (size_t i = 1; i < ring.size(); ++i) {
    Vertex from = ring[i - 1];
    Vertex to = ring[i];
    const bool is_reversed = std::tie(to.x, to.y) < std::tie(from.x, from.y);
    if (is_reversed) std::swap(from, to);
    const auto parts = static_cast<int64_t>(lattice.parts_of_edge(from, to));
    for (int64_t k = 1; k < parts; ++k) {
      const double t =
          static_cast<double>(is_reversed ? parts - k : k) / static_cast<double>(parts);
      dense.push_back({std::lerp(from.x, to.x, t), std::lerp(from.y, to.y, t)});
    }
    dense.push_back(ring[i]);
  }
  return dense;
}

double vertices_when_densified(const Polygon& polygon, const Lattice& lattice) {
  double count = 0;
  for (const Ring& ring : polygon) {
    for (size_t i = 1; i < ring.size(); ++i) count += lattice.parts_of_edge(ring[i - 1], ring[i]);
  }
  return count;
}

// A point on the very edge of a world map may round to just outside it, and then has no way back.
// So those are tried again from a little way to each side.
Ring moved_back(std::span<const Vertex> drawn, const CrsPair& crs) {
  Ring returned(drawn.begin(), drawn.end());
  crs.to_map(returned);
  for (size_t i = 0; i < drawn.size(); ++i) {
    for (const double nudge_m : nudges_m) {
      if (has_place(returned[i]) || !has_place(drawn[i])) break;
      const double step = nudge_m / crs.drawn.metres_per_unit;
      const auto [x, y] = drawn[i];
      std::array<Vertex, 4> around{{{x - step, y}, {x + step, y}, {x, y - step}, {x, y + step}}};
      crs.to_map(around);
      const auto* const found = std::ranges::find_if(around, has_place);
      if (found != around.end()) returned[i] = *found;
    }
  }
  return returned;
}

// By the map's CRS alone.
bool is_on_the_earth(Vertex on_map, const CrsPair& crs) {
  if (!crs.round_the_earth) return true;
  Vertex returned = on_map;
  crs.round_the_earth({&returned, 1});
  return crs.map.metres_between(on_map, returned) <= max_round_trip_m;
}

using Estimates = std::vector<Lattice::Estimate>;  // For each ring of a polygon, or for none.

std::vector<Estimates> estimates_for(std::span<const Fragment> fragments, const Lattice& lattice,
                                     double vertices) {
  std::vector<Estimates> all(fragments.size());
  if (vertices <= many_vertices) return all;
  in_parallel(threads_for_vertices(static_cast<size_t>(vertices)), all.size(), [&](auto next) {
    while (const auto i = next()) {
      for (const Ring& ring : *fragments[*i].rings) {
        all[*i].push_back(lattice.estimate(densified(ring, lattice)));
      }
    }
  });
  return all;
}

std::optional<Polygon> moved(const Polygon& polygon, const Lattice& lattice, Estimates estimates) {
  Polygon result;
  for (size_t i = 0; i < polygon.size(); ++i) {
    result.push_back(!estimates.empty() && lattice.confirms(estimates[i])
                         ? std::move(estimates[i].moved)
                         : lattice.move_exactly(densified(polygon[i], lattice)));
    if (!std::ranges::all_of(result.back(), has_place)) return std::nullopt;
  }
  return result;
}

}  // namespace

Box box_on_the_map(const Rect& cells, const MapInfo& map) {
  Ring corners = box_of(cells).outline();
  transform_ring(map.transform, corners);
  return box_around(corners);
}

TileProjector::TileProjector(const CrsPair& crs, const MapInfo& map, ProjectionLimits limits)
    : crs_(crs), map_(map), limits_(std::move(limits)) {}

tl::expected<std::vector<Projected>, ProjectionStop> TileProjector::project(
    std::span<Fragment> polygons) && {
  results_.resize(polygons.size());
  // The first try clips nothing, so that a polygon that overhangs the map usually keeps its shape.
  const Lattice from_map = survey(map_.rect());
  const Box footprint = from_map.footprint();
  const auto far = std::partition(polygons.begin(), polygons.end(), [&](const Fragment& fragment) {
    return !crs_.drawn.shifts_onto(fragment.box, footprint).empty();
  });
  const std::span<const Fragment> near(polygons.begin(), far);
  if (!near.empty() && !try_to_move(near, map_.rect(), from_map)) visit(map_.rect(), near);
  if (stopped_at_) return tl::unexpected(*stopped_at_);
  return std::move(results_);
}

void TileProjector::visit(const Rect& tile, std::span<const Fragment> near_parent) {
  if (!spend(near_parent.front(), 0)) return;
  if (tile.cell_count() <= max_cells_asked) return ask_each_cell(tile, near_parent);
  const Lattice from_tile = survey(tile);
  if (from_tile.is_lost()) return;
  const Box footprint = from_tile.footprint();
  std::vector<Fragment> near;
  uint64_t held_bytes = 0;  // Until this tile is done.
  for (const Fragment& parent : near_parent) {
    if (results_[parent.polygon].is_finished) continue;
    for (Fragment& fragment : fragments_within(parent, footprint, crs_.drawn)) {
      if (from_tile.is_complete() && fills(*fragment.rings, footprint)) {
        add_from_cells(fragment, {box_of(tile).outline()});
        continue;
      }
      const uint64_t copied = fragment.rings == parent.rings ? 0 : memory_bytes_of(*fragment.rings);
      if (!spend(fragment, 0) || !hold(0, bytes_per_fragment + copied)) return;
      held_bytes += bytes_per_fragment + copied;
      near.push_back(std::move(fragment));
    }
  }
  if (!near.empty() && !try_to_move(near, tile, from_tile)) {
    for (const Rect& half : halves_of(tile)) visit(half, near);
  }
  fragment_bytes_ -= held_bytes;
}

// It looks a little beyond the tile, so that ground which reaches in between two samples is seen.
Lattice TileProjector::survey(const Rect& tile) const {
  const Rect around = intersect(grown(tile, std::max(tile.cols, tile.rows) / 8), map_.rect());
  Box centres = box_of(around);
  centres = {{centres.min.x + 0.5, centres.min.y + 0.5},
             {centres.max.x - 0.5, centres.max.y - 0.5}};
  return {centres, [this](std::span<Vertex> points) { cells_to_drawn(points); }, crs_.drawn,
          limits_.tolerance * crs_.map.metres_per_unit / crs_.drawn.metres_per_unit};
}

void TileProjector::cells_to_drawn(std::span<Vertex> points) const {
  Ring on_map(points.begin(), points.end());
  transform_ring(map_.transform, on_map);
  std::ranges::copy(on_map, points.begin());
  crs_.to_drawn(points);
  const Ring returned = moved_back(points, crs_);
  for (size_t i = 0; i < points.size(); ++i) {
    const double error_m = crs_.map.metres_between(on_map[i], returned[i]);
    // The polygons' CRS may take a point that is just off the Earth for the pole beside it.
    const bool is_sound = error_m <= datum_round_trip_m ||
                          (error_m <= max_round_trip_m && is_on_the_earth(on_map[i], crs_));
    if (!is_sound) points[i] = {NAN, NAN};
  }
}

// Returns whether the tile has been dealt with.
bool TileProjector::try_to_move(std::span<const Fragment> fragments, const Rect& tile,
                                const Lattice& from_tile) {
  Box box;
  for (const Fragment& fragment : fragments) box.add(fragment.box);
  const Lattice to_map(box, crs_.to_map, crs_.map, limits_.tolerance);
  if (!to_map.is_complete()) return false;

  // A tile that the polygons' CRS tears has a vast footprint, so nearness is asked both ways.
  const auto is_in_box = [&](Vertex v) { return !crs_.drawn.shifts_onto({v, v}, box).empty(); };
  if (crs_.map.shifts_onto(to_map.footprint(), box_on_the_map(tile, map_)).empty() &&
      std::ranges::none_of(from_tile.moved(), is_in_box)) {
    return true;
  }

  const double tolerance_m = datum_round_trip_m + limits_.tolerance * crs_.map.metres_per_unit;
  if (!to_map.is_smooth() || !to_map.is_undone_by(crs_.to_drawn, crs_.drawn, tolerance_m)) {
    return false;
  }
  return move(fragments, to_map, tile);
}

// Returns false, and adds nothing, if a vertex turns out to have no place on the map.
bool TileProjector::move(std::span<const Fragment> fragments, const Lattice& to_map,
                         const Rect& tile) {
  double all_vertices = 0;
  for (const Fragment& fragment : fragments) {
    const double vertices = vertices_when_densified(*fragment.rings, to_map);
    if (!spend(fragment, vertices)) return true;
    all_vertices += vertices;
  }
  const uint64_t moved_bytes =
      static_cast<uint64_t>(all_vertices) * sizeof(Vertex) + fragments.size() * bytes_per_result;
  if (!hold(moved_bytes)) return true;
  std::vector<Estimates> estimates;
  std::vector<Polygon> polygons;
  polygons.reserve(fragments.size());
  for (size_t i = 0; i < fragments.size(); ++i) {
    const size_t place = i % polygons_estimated_at_once;
    if (place == 0) {
      const size_t count = std::min(polygons_estimated_at_once, fragments.size() - i);
      estimates = estimates_for(fragments.subspan(i, count), to_map, all_vertices);
    }
    auto polygon = moved(*fragments[i].rings, to_map, std::move(estimates[place]));
    if (!polygon) {
      result_bytes_ -= moved_bytes;
      return false;
    }
    polygons.push_back(std::move(*polygon));
  }
  for (size_t i = 0; i < fragments.size(); ++i) {
    add_moved(fragments[i], std::exchange(polygons[i], {}), tile);  // Its copy takes its room.
  }
  return true;
}

// A clipped fragment is true only within its tile, so it is cut once more, along the sides of
// cells.
void TileProjector::add_moved(const Fragment& fragment, const Polygon& polygon, const Rect& tile) {
  Projected& result = results_[fragment.polygon];
  if (fragment.is_whole) result = {.is_finished = true};
  const Box target = box_on_the_map(fragment.is_whole ? map_.rect() : tile, map_);
  const auto shifts = crs_.map.shifts_onto(box_around(polygon.front()), target);
  if (shifts.size() > 1) {
    const uint64_t bytes = (shifts.size() - 1) * memory_bytes_of(polygon);
    // Only a map that spans several turns of longitude needs more than two copies.
    if (shifts.size() > 2 && !spend(fragment, static_cast<double>(bytes) / sizeof(Vertex))) return;
    if (!hold(bytes)) return;
  }
  for (const double x : shifts) {
    Polygon copy = polygon;
    shift(copy, x);
    if (fragment.is_whole) {
      result.polygons.push_back(std::move(copy));
      continue;
    }
    for (Ring& ring : copy) transform_ring(inverse_of(map_.transform), ring);
    add_from_cells(fragment, clip(copy, box_of(tile)));
  }
}

void TileProjector::ask_each_cell(const Rect& tile, std::span<const Fragment> fragments) {
  std::vector<Vertex> centres;
  for (int64_t row = tile.row; row < tile.end_row(); ++row) {
    for (int64_t col = tile.col; col < tile.end_col(); ++col) {
      centres.push_back(box_of({col, row, 1, 1}).centre());
    }
  }
  cells_to_drawn(centres);
  for (const Fragment& fragment : fragments) {
    if (!spend(fragment, 0)) return;
    for (int64_t row = 0; row < tile.rows; ++row) {
      int64_t run = 0;  // Cells inside, just before `col`.
      for (int64_t col = 0; col <= tile.cols; ++col) {
        if (col < tile.cols && holds(fragment, centres[row * tile.cols + col], crs_.drawn)) {
          ++run;
        } else if (const int64_t cols = std::exchange(run, 0); cols > 0) {
          add_from_cells(fragment,
                         {box_of({tile.col + col - cols, tile.row + row, cols, 1}).outline()});
        }
      }
    }
  }
}

void TileProjector::add_from_cells(const Fragment& fragment, Polygon polygon) {
  // With its share of the lists that hold it, a rectangle takes the memory of ten vertices.
  constexpr uint32_t overhead_vertices = 10;
  Projected& result = results_[fragment.polygon];
  if (polygon.empty() || result.is_finished || !spend(fragment, overhead_vertices)) return;
  if (!hold(overhead_vertices * sizeof(Vertex))) return;
  for (Ring& ring : polygon) transform_ring(map_.transform, ring);
  result.polygons.push_back(std::move(polygon));
}

// Returns whether the work may go on.
bool TileProjector::spend(const Fragment& fragment, double vertices) {
  if (stopped_at_) return false;
  limits_.vertices -= vertices;
  if (!(limits_.vertices >= 0) || limits_.time.has_passed()) stopped_at_ = {fragment.polygon};
  return !stopped_at_;
}

// Likewise, before it takes so much more memory.
bool TileProjector::hold(uint64_t result_bytes, uint64_t fragment_bytes) {
  if (stopped_at_) return false;
  const Result<> reserved =
      limits_.reserve(result_bytes_ += result_bytes, fragment_bytes_ += fragment_bytes);
  if (!reserved) stopped_at_ = {.refusal = reserved.error()};
  return !stopped_at_;
}

}  // namespace patchcensus
