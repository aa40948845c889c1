// Densities do not depend on the regions, so each region only adds up its own cells of them.
#include "analyses/density/density_tile.h"
#include "analyses/regions/sums_by_region.h"

namespace patchcensus {
namespace {

class DensityByRegion final : public SumsByRegion<DensitySums, ClassesSeen> {
 public:
  DensityByRegion(Inputs inputs, DensityQuestion asked, Cost cost)
      : SumsByRegion(std::move(inputs), cost), asked_(std::move(asked)) {}

 private:
  Result<> visit(const Tile& tile, ClassesSeen& seen, Outputs& outputs) const override {
    TRY_ASSIGN(const auto densities, DensityTile::of(inputs_, asked_, tile.rect, tile.boxes, seen));
    TRY(tile.for_each_region([&](std::span<const RowSpan> cells, DensitySums& sums) {
      for (const RowSpan& span : cells) densities.add_to(sums, span.row, span.col, span.end_col);
    }));
    return densities.write(outputs);
  }

  [[nodiscard]] std::string entry(const std::string& region,
                                  const DensitySums& sums) const override {
    return entry_of(region, sums, inputs_.map->info().cell);
  }

  Result<Json> report(const ClassesSeen& seen) const override {
    return rest_of_result(inputs_, asked_, seen);
  }

  DensityQuestion asked_;
};

}  // namespace

PassPointer density_by_region(Inputs inputs, DensityQuestion asked, Cost cost) {
  return std::make_shared<DensityByRegion>(std::move(inputs), std::move(asked), cost);
}

}  // namespace patchcensus
