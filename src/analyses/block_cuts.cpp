#include "analyses/block_cuts.h"

#include "analyses/census/census_workload.h"

namespace patchcensus {
namespace {

// For painting a labelled map, it makes leaves of a few packs, which take about a second.
constexpr double cost_of_a_pack_per_weight = 0.06;

}  // namespace

WorkArea block_work_area(const Inputs& inputs, const PlanSettings& plan, double weight) {
  const Rect bounds = inputs.frame().bounds;
  if (bounds == inputs.map->info().rect() && plan.grain_side == 0) {
    WorkArea shards = census_work_area(inputs.map, bounds, plan);
    shards.weight = weight;
    return shards;
  }
  const int64_t block = inputs.block_side();
  const int64_t side = plan.grain_side > 0 ? divide_up(plan.grain_side, block) * block : pack_side;
  return {bounds, bounds, {side, side}, [map = inputs.map, weight](const Rect& rect) {
            return (map->uniform_code(rect) ? 1e-3 : cost_of_a_pack_per_weight * weight) *
                   static_cast<double>(rect.cell_count()) / (pack_side * pack_side);
          }};
}

WorkArea tile_work_area(const Inputs& inputs, const Rect& bounds, const PlanSettings& plan,
                        double weight) {
  if (!inputs.outputs.empty()) return block_work_area(inputs, plan, weight);
  WorkArea shards = census_work_area(inputs.map, bounds, plan);
  shards.weight = weight;
  return shards;
}

WorkArea coarse_work_area(const RasterLayout& layout, int64_t stride, double weight) {
  const double cost_of_a_cell = cost_of_a_pack_per_weight * weight *
                                static_cast<double>(stride * stride) / (pack_side * pack_side);
  return {
      layout.bounds, layout.bounds, {layout.block_side, layout.block_side}, [=](const Rect& rect) {
        return cost_of_a_cell * static_cast<double>(rect.cell_count());
      }};
}

std::vector<Rect> tiles_from_corner(const Rect& rect, Shape tile) {
  std::vector<Rect> tiles = tiles_of({0, 0, rect.cols, rect.rows}, tile);
  for (Rect& each : tiles) each = {each.col + rect.col, each.row + rect.row, each.cols, each.rows};
  return tiles;
}

}  // namespace patchcensus
