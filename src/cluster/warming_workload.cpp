#include "cluster/warming_workload.h"

#include "cluster/census_workload.h"

namespace patchcensus {
namespace {

class Warming final : public Workload {
 public:
  explicit Warming(std::shared_ptr<const PackedMap> map) : map_(std::move(map)) {}

  [[nodiscard]] Territory territory(const PlanSettings& plan) const override {
    Territory territory = census_territory(map_, map_->info().rect(), plan);
    territory.needs_cache = true;
    territory.stays_home = true;
    return territory;
  }

  // A leaf is thus offered to its pool, whose workers all open the map to look. The first census
  // then finds them quick enough to take its offers.
  [[nodiscard]] bool has_cached(const Rect& rect) const override {
    return map_->has_cached(map_->manifest().grid().touching(rect));
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    const PackGrid grid = map_->manifest().grid();
    for (const size_t pack : map_->worth_prefetching(grid.touching(rect))) {
      if (watch.abandoned) break;
      TRY(map_->prefetch(pack));
      watch.cells_done += intersect(grid.rect_of(pack), rect).cell_count();
    }
    return Product{};
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& /*answers*/) const override {
    return Product{};
  }

  Result<Outcome> conclude(const std::string& /*answer*/) const override {
    return Outcome{Json::object()};
  }

 private:
  std::shared_ptr<const PackedMap> map_;
};

}  // namespace

std::shared_ptr<const Workload> warming_workload(std::shared_ptr<const PackedMap> map) {
  return std::make_shared<Warming>(std::move(map));
}

}  // namespace patchcensus
