// The descent through a map's tiles that project.h describes.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/result.h"
#include "grid/map_info.h"
#include "regions/fragment.h"
#include "regions/lattice.h"
#include "regions/time_limit.h"

namespace patchcensus {

struct ProjectionLimits {
  double tolerance = 0;  // How far an edge may stray, in the map's units.
  TimeLimit time;

  // Asked before one polygon's result grows, or the fragments that are held on the way.
  std::function<Result<>(uint64_t result_bytes, uint64_t fragment_bytes)> reserve;
};

// A limit was passed.
struct ProjectionStop {
  std::optional<Error> refusal;  // If that was the limit on memory.
};

// It remembers lattices from one polygon to the next, which changes no result.
class TileProjector {
 public:
  // Requires: `crs` and `map` outlive it.
  TileProjector(const CrsPair& crs, const MapInfo& map, ProjectionLimits limits);
  TileProjector(const TileProjector&) = delete;
  TileProjector& operator=(const TileProjector&) = delete;

  // What the polygon becomes, in the map's coordinates. It spends from `vertices`.
  [[nodiscard]] tl::expected<std::vector<Polygon>, ProjectionStop> project(const Fragment& polygon,
                                                                           double& vertices);

 private:
  struct Survey {
    Lattice lattice;  // From a tile into the polygons' CRS.
    Box footprint;
  };

  void visit(const Rect& tile, std::span<const Fragment> near_parent);
  [[nodiscard]] std::shared_ptr<const Survey> survey(const Rect& tile);
  [[nodiscard]] const std::optional<Lattice>& lattice_of_squares_round(const Box& box);
  [[nodiscard]] bool is_one_to_one(const Lattice& to_map) const;
  void cells_to_drawn(std::span<Vertex> points) const;
  bool try_to_move(std::span<const Fragment> fragments, const Rect& tile, const Lattice& from_tile);
  bool move(std::span<const Fragment> fragments, const Lattice& to_map, const Rect& tile);
  void add_moved(const Fragment& fragment, const Polygon& polygon, const Rect& tile);
  void ask_each_cell(const Rect& tile, std::span<const Fragment> fragments);
  void add_from_cells(Polygon polygon);
  bool spend(double vertices);
  bool hold(uint64_t result_bytes, uint64_t fragment_bytes = 0);

  const CrsPair& crs_;
  const MapInfo& map_;
  ProjectionLimits limits_;
  double square_side_;  // In the polygons' units.
  std::map<std::array<int64_t, 4>, std::shared_ptr<const Survey>> surveys_;
  std::map<std::array<double, 4>, std::optional<Lattice>> squares_;

  // Of the polygon in hand.
  std::vector<Polygon> result_;
  bool is_finished_ = false;  // It was moved whole, so no other tile need add to it.
  double vertices_left_ = 0;
  uint64_t result_bytes_ = 0;
  uint64_t fragment_bytes_ = 0;
  std::optional<ProjectionStop> stopped_at_;
};

// Around `cells`, in the map's coordinates.
[[nodiscard]] Box box_on_the_map(const Rect& cells, const MapInfo& map);

// By the map's CRS alone.
[[nodiscard]] bool is_on_the_earth(Vertex on_map, const CrsPair& crs);

}  // namespace patchcensus
