// The descent through a map's tiles that project.h describes.
#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "grid/map_info.h"
#include "regions/fragment.h"
#include "regions/lattice.h"
#include "regions/time_limit.h"

namespace patchcensus {

// What one polygon has become, in the map's coordinates.
struct Projected {
  std::vector<Polygon> polygons;
  bool is_finished = false;  // It was moved whole, so no other tile need add to it.
};

struct ProjectionLimits {
  double tolerance = 0;  // How far an edge may stray, in the map's units.
  double vertices = 0;   // In all results together.
  TimeLimit time;

  // Asked before the results grow, or the fragments that are held on the way.
  std::function<Result<>(uint64_t result_bytes, uint64_t fragment_bytes)> reserve;
};

// Where a limit was passed.
struct ProjectionStop {
  size_t polygon = 0;
  std::optional<Error> refusal;  // If that was the limit on memory.
};

class TileProjector {
 public:
  // Requires: `crs` and `map` outlive it.
  TileProjector(const CrsPair& crs, const MapInfo& map, ProjectionLimits limits);

  // One for each of `polygons` by its number. It changes their order.
  [[nodiscard]] tl::expected<std::vector<Projected>, ProjectionStop> project(
      std::span<Fragment> polygons) &&;

 private:
  void visit(const Rect& tile, std::span<const Fragment> near_parent);
  [[nodiscard]] Lattice survey(const Rect& tile) const;
  void cells_to_drawn(std::span<Vertex> points) const;
  bool try_to_move(std::span<const Fragment> fragments, const Rect& tile, const Lattice& from_tile);
  bool move(std::span<const Fragment> fragments, const Lattice& to_map, const Rect& tile);
  void add_moved(const Fragment& fragment, const Polygon& polygon, const Rect& tile);
  void ask_each_cell(const Rect& tile, std::span<const Fragment> fragments);
  void add_from_cells(const Fragment& fragment, Polygon polygon);
  bool spend(const Fragment& fragment, double vertices);
  bool hold(uint64_t result_bytes, uint64_t fragment_bytes = 0);

  const CrsPair& crs_;
  const MapInfo& map_;
  ProjectionLimits limits_;
  std::vector<Projected> results_;
  uint64_t result_bytes_ = 0;
  uint64_t fragment_bytes_ = 0;
  std::optional<ProjectionStop> stopped_at_;
};

// Around `cells`, in the map's coordinates.
[[nodiscard]] Box box_on_the_map(const Rect& cells, const MapInfo& map);

}  // namespace patchcensus
