#include "regions/tile_projector.h"

#include <numeric>
#include <utility>

#include "base/shortcuts.h"
#include "regions/densify.h"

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

// Small polygons share the lattice of the fixed squares that they lie in. With squares of about
// this side, the whole Earth has few enough to remember, in under 30 MB.
constexpr double square_side_m = 300'000;
constexpr size_t most_squares_kept = 20'000;
constexpr size_t most_surveys_kept = 10'000;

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

}  // namespace

bool is_on_the_earth(Vertex on_map, const CrsPair& crs) {
  if (!crs.round_the_earth) return true;
  Vertex returned = on_map;
  crs.round_the_earth({&returned, 1});
  return crs.map.metres_between(on_map, returned) <= max_round_trip_m;
}

Box box_on_the_map(const Rect& cells, const MapInfo& map) {
  Ring corners = box_of(cells).outline();
  transform_ring(map.transform, corners);
  return box_around(corners);
}

TileProjector::TileProjector(const CrsPair& crs, const MapInfo& map, ProjectionLimits limits)
    : crs_(crs),
      map_(map),
      limits_(std::move(limits)),
      square_side_(std::exp2(std::round(std::log2(square_side_m / crs.drawn.metres_per_unit)))) {}

tl::expected<std::vector<Polygon>, ProjectionStop> TileProjector::project(const Fragment& polygon,
                                                                          double& vertices) {
  result_.clear();
  is_finished_ = false;
  vertices_left_ = vertices;
  result_bytes_ = fragment_bytes_ = 0;
  stopped_at_.reset();
  const auto from_map = survey(map_.rect());
  if (spend(0) && !crs_.drawn.shifts_onto(polygon.box, from_map->footprint).empty()) {
    // The first two tries clip nothing, so a polygon that overhangs the map usually keeps its
    // shape.
    const std::span whole(&polygon, 1);
    const auto& shared = lattice_of_squares_round(polygon.box);
    const bool is_done = (shared && move(whole, *shared, map_.rect())) ||
                         try_to_move(whole, map_.rect(), from_map->lattice);
    if (!is_done) visit(map_.rect(), whole);
  }
  if (stopped_at_) return tl::unexpected(*stopped_at_);
  vertices = vertices_left_;
  return std::move(result_);
}

// Nothing if the box is large, or the transformation is not smooth and one-to-one over its squares.
const std::optional<Lattice>& TileProjector::lattice_of_squares_round(const Box& box) {
  static const std::optional<Lattice> none;
  if (!std::isfinite(square_side_) || std::max(box.width(), box.height()) >= square_side_)
    return none;
  const auto down = [&](double at) { return std::floor(at / square_side_) * square_side_; };
  const Box squares{{down(box.min.x), down(box.min.y)}, {-down(-box.max.x), -down(-box.max.y)}};
  if (squares_.size() > most_squares_kept) squares_.clear();
  const auto [entry, is_new] =
      squares_.try_emplace({squares.min.x, squares.min.y, squares.max.x, squares.max.y});
  if (is_new) {
    Lattice to_map(squares, crs_.to_map, crs_.map, limits_.tolerance);
    if (is_one_to_one(to_map)) entry->second = std::move(to_map);
  } else if (entry->second) {
    note_taken(Shortcut::shared_lattice);
  }
  return entry->second;
}

bool TileProjector::is_one_to_one(const Lattice& to_map) const {
  const double tolerance_m = datum_round_trip_m + limits_.tolerance * crs_.map.metres_per_unit;
  return to_map.is_smooth() && to_map.is_undone_by(crs_.to_drawn, crs_.drawn, tolerance_m);
}

void TileProjector::visit(const Rect& tile, std::span<const Fragment> near_parent) {
  if (is_finished_ || !spend(0)) return;
  if (tile.cell_count() <= max_cells_asked) return ask_each_cell(tile, near_parent);
  const auto surveyed = survey(tile);
  const auto& [from_tile, footprint] = *surveyed;
  if (from_tile.is_lost()) return;
  std::vector<Fragment> near;
  uint64_t held_bytes = 0;  // Until this tile is done.
  for (const Fragment& parent : near_parent) {
    for (Fragment& fragment : fragments_within(parent, footprint, crs_.drawn)) {
      if (from_tile.is_complete() && fills(*fragment.rings, footprint)) {
        add_from_cells({box_of(tile).outline()});
        continue;
      }
      const uint64_t copied = fragment.rings == parent.rings ? 0 : memory_bytes_of(*fragment.rings);
      if (!spend(0) || !hold(0, bytes_per_fragment + copied)) return;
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
std::shared_ptr<const TileProjector::Survey> TileProjector::survey(const Rect& tile) {
  if (surveys_.size() > most_surveys_kept) surveys_.clear();
  auto& known = surveys_[{tile.col, tile.row, tile.cols, tile.rows}];
  if (known) return known;
  const Rect around = intersect(grown(tile, std::max(tile.cols, tile.rows) / 8), map_.rect());
  Box centres = box_of(around);
  centres = {{centres.min.x + 0.5, centres.min.y + 0.5},
             {centres.max.x - 0.5, centres.max.y - 0.5}};
  Lattice lattice(
      centres, [this](std::span<Vertex> points) { cells_to_drawn(points); }, crs_.drawn,
      limits_.tolerance * crs_.map.metres_per_unit / crs_.drawn.metres_per_unit);
  const Box footprint = lattice.footprint();
  return known = std::make_shared<const Survey>(Survey{std::move(lattice), footprint});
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

  return is_one_to_one(to_map) && move(fragments, to_map, tile);
}

// Returns false, and adds nothing, if a vertex turns out to have no place on the map.
bool TileProjector::move(std::span<const Fragment> fragments, const Lattice& to_map,
                         const Rect& tile) {
  const uint64_t bytes_before = result_bytes_;
  const auto give_up = [&] {
    result_bytes_ = bytes_before;
    return false;
  };
  std::vector<Polygon> polygons(fragments.size());
  for (size_t i = 0; i < fragments.size(); ++i) {
    for (const Ring& ring : *fragments[i].rings) {
      const auto parts = parts_of_edges(ring, crs_.drawn, to_map, limits_.tolerance);
      if (!parts) return give_up();
      const double vertices = std::accumulate(parts->begin(), parts->end(), 0.0);
      if (!spend(vertices)) return true;
      if (!hold(static_cast<uint64_t>(vertices) * sizeof(Vertex) + bytes_per_result)) return true;
      polygons[i].push_back(to_map.move(densified(ring, *parts)));
      if (!std::ranges::all_of(polygons[i].back(), has_place)) return give_up();
    }
  }
  for (size_t i = 0; i < fragments.size(); ++i) {
    add_moved(fragments[i], std::exchange(polygons[i], {}), tile);  // Its copy takes its room.
  }
  return true;
}

// A clipped fragment is true only within its tile, so it is cut once more, along the sides of
// cells.
void TileProjector::add_moved(const Fragment& fragment, const Polygon& polygon, const Rect& tile) {
  if (fragment.is_whole) {
    result_.clear();
    is_finished_ = true;
  }
  const Box target = box_on_the_map(fragment.is_whole ? map_.rect() : tile, map_);
  const auto shifts = crs_.map.shifts_onto(box_around(polygon.front()), target);
  if (shifts.size() > 1) {
    const uint64_t bytes = (shifts.size() - 1) * memory_bytes_of(polygon);
    // Only a map that spans several turns of longitude needs more than two copies.
    if (shifts.size() > 2 && !spend(static_cast<double>(bytes) / sizeof(Vertex))) return;
    if (!hold(bytes)) return;
  }
  for (const double x : shifts) {
    Polygon copy = polygon;
    shift(copy, x);
    if (fragment.is_whole) {
      result_.push_back(std::move(copy));
      continue;
    }
    for (Ring& ring : copy) transform_ring(inverse_of(map_.transform), ring);
    add_from_cells(clip(copy, box_of(tile)));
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
    if (!spend(0)) return;
    for (int64_t row = 0; row < tile.rows; ++row) {
      int64_t run = 0;  // Cells inside, just before `col`.
      for (int64_t col = 0; col <= tile.cols; ++col) {
        if (col < tile.cols && holds(fragment, centres[row * tile.cols + col], crs_.drawn)) {
          ++run;
        } else if (const int64_t cols = std::exchange(run, 0); cols > 0) {
          add_from_cells({box_of({tile.col + col - cols, tile.row + row, cols, 1}).outline()});
        }
      }
    }
  }
}

void TileProjector::add_from_cells(Polygon polygon) {
  // With its share of the lists that hold it, a rectangle takes the memory of ten vertices.
  constexpr uint32_t overhead_vertices = 10;
  if (polygon.empty() || is_finished_ || !spend(overhead_vertices)) return;
  if (!hold(overhead_vertices * sizeof(Vertex))) return;
  for (Ring& ring : polygon) transform_ring(map_.transform, ring);
  result_.push_back(std::move(polygon));
}

// Returns whether the work may go on.
bool TileProjector::spend(double vertices) {
  if (stopped_at_) return false;
  vertices_left_ -= vertices;
  if (!(vertices_left_ >= 0) || limits_.time.has_passed()) stopped_at_.emplace();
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
