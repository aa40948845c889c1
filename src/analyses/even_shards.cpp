#include "analyses/even_shards.h"

#include "packed/manifest.h"

namespace patchcensus {
namespace {

// Each pack of a planet is assumed to cost twice as much as typical land. A shard that is full of
// cities costs far more, so jobs cut it further (WorkArea::true_cost_of).
constexpr double cost_of_a_pack = 2;

}  // namespace

WorkArea even_work_area(const Rect& map, Shape grain, std::function<bool(const Rect&)> is_gap) {
  constexpr double cells_of_a_pack = pack_side * pack_side;
  WorkArea area{.map = map,
                .bounds = map,
                .grain = grain,
                .pool_offset = static_cast<uint32_t>(checksum(to_string(map)) >> 8)};
  if (PackGrid({map.cols, map.rows}).count() < least_packs_of_a_planet) {
    area.even_cost_of_a_cell = 1 / cells_of_a_pack;
    return area;
  }
  area.cost_of = [is_gap = std::move(is_gap)](const Rect& rect) {
    const double packs = static_cast<double>(rect.cell_count()) / cells_of_a_pack;
    return is_gap(rect) ? 1e-3 : cost_of_a_pack * packs;
  };
  return area;
}

Shape grain_of_shards(const PlanSettings& plan) {
  const int64_t side = plan.grain_side > 0 ? plan.grain_side : pack_side;
  return {side, side};
}

std::optional<Part> leaf_at(const Rect& map, const Rect& place, const PlanSettings& plan) {
  const WorkArea area = even_work_area(map, grain_of_shards(plan), {});
  if (plan.cuts_by_cost || area.cost_of) return std::nullopt;
  return Plan(area, plan).leaf_for(place);
}

}  // namespace patchcensus
