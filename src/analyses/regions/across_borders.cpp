#include "analyses/regions/across_borders.h"

#include "analyses/census/census_workload.h"
#include "analyses/kept_tree.h"

namespace patchcensus {
namespace {

Inputs without_regions(Inputs inputs) {
  inputs.job = bare(std::move(inputs.job));
  inputs.regions = nullptr;
  inputs.has_listed_patches = true;
  return inputs;
}

KeptTree whole_tree(const Inputs& inputs) {
  return {without_regions(inputs), "whole"};
}

std::vector<Uint128> sizes_of(std::span<const Patch> patches) {
  std::vector<Uint128> sizes(patches.size());
  std::ranges::transform(patches, sizes.begin(), &Patch::size);
  return sizes;
}

class WholeAreas final : public CensusPass {
 public:
  explicit WholeAreas(const Inputs& inputs)
      : CensusPass(without_regions(inputs), std::nullopt), of_regions_(regions_pass(inputs)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return of_regions_->work_area(plan);
  }
  [[nodiscard]] LocalCuts local_cuts(int threads) const override {
    return of_regions_->local_cuts(threads);
  }
  [[nodiscard]] double share_of_the_rest() const override { return 0.1; }

  // This pass does not use the polygons, but a worker cannot open a task of the job without them.
  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return of_regions_->attachments(parts);
  }

 private:
  [[nodiscard]] bool keeps_summaries() const override { return true; }
  Result<> keep(const std::vector<Part>& parts,
                const std::vector<Summary>& summaries) const override {
    return whole_tree(inputs_).keep(parts, as_one_landscape(summaries));
  }
  Result<Outcome> finish(CensusAnswer /*whole*/) const override {
    return Outcome{.next_pass = std::string(after_whole_areas)};
  }

  std::shared_ptr<const LocalWorkload> of_regions_;
};

}  // namespace

std::shared_ptr<const LocalWorkload> whole_areas_pass(const Inputs& inputs) {
  return std::make_shared<WholeAreas>(inputs);
}

Result<> hand_down_whole_areas(const Inputs& inputs, const std::vector<Part>& parts) {
  return whole_tree(inputs).hand_down<Uint128>(parts, [](const Frame& /*frame*/) {
    return [](Halves /*halves*/, std::span<const Patch> closed, Joined& /*joined*/) {
      return sizes_of(closed);
    };
  });
}

Result<WholeSums> sum_across_borders(const Inputs& inputs, const Rect& leaf,
                                     std::span<const PlacedPolygon> near_the_leaf,
                                     const std::function<bool()>& abandoned) {
  if (near_the_leaf.empty()) return {};
  TRY_ASSIGN(auto rim, whole_tree(inputs).rim<Uint128>(leaf));
  const std::vector<Uint128>& sizes = rim[0];
  Weigher weigher(*inputs.map, inputs.job, inputs.regions.get(), {abandoned});
  TRY_ASSIGN(WeighedSummary weighed, weigher.weigh(leaf, near_the_leaf));
  if (leaf == inputs.frame().bounds) weigher.finish(std::exchange(weighed, {}));
  if (sizes.size() != weighed.open.size()) return patches_changed(leaf);
  for (const Share& share : weighed.shares) {
    weigher.settle(share, weighed.open[share.patch].code, sizes[share.patch]);
  }
  return std::move(weigher.sums);
}

}  // namespace patchcensus
