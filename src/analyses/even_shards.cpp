#include "analyses/even_shards.h"

#include "packed/manifest.h"

namespace patchcensus {
namespace {

// Each pack is assumed to cost twice as much as typical land. A shard that is full of cities
// costs far more, so jobs cut it further (WorkArea::true_cost_of).
constexpr double cost_of_a_pack = 2;

}  // namespace

WorkArea even_work_area(const Rect& map, Shape grain, const std::string& map_folder,
                        std::function<bool(const Rect&)> is_gap) {
  const auto cost_of = [is_gap = std::move(is_gap)](const Rect& rect) {
    const double packs = static_cast<double>(rect.cell_count()) / (pack_side * pack_side);
    return is_gap(rect) ? 1e-3 : cost_of_a_pack * packs;
  };
  return {.map = map,
          .bounds = map,
          .grain = grain,
          .cost_of = cost_of,
          .pool_offset = static_cast<uint32_t>(checksum(map_folder))};
}

}  // namespace patchcensus
