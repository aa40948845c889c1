#include "analyses/regions/across_borders.h"

#include "analyses/census/census_workload.h"
#include "analyses/kept_tree.h"
#include "census/descent.h"
#include "regions/mask.h"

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

class AreasUnderMasks final : public Descent<Uint128> {
 public:
  AreasUnderMasks(const Inputs& inputs, std::span<const PlacedPolygon> polygons,
                  const std::function<bool()>& abandoned)
      : Descent(*inputs.map, {.job = bare(inputs.job),
                              .frame = bare(inputs.job).frame(inputs.map->info()),
                              .chunk = many_chunks(*inputs.map),
                              .tile = {tile_side, tile_side},
                              .abandoned = abandoned}),
        set_(*inputs.regions),
        polygons_(polygons),
        ruler_(source_.info(), source_.info().cell) {}

  std::map<uint32_t, SumsAcrossBorders> sums;

 private:
  static constexpr int64_t tile_side = 1024;

  Result<std::vector<Uint128>> facts_of_closed(Halves /*halves*/, std::span<const Patch> closed,
                                               Joined& /*joined*/) override {
    return sizes_of(closed);
  }

  Result<bool> visit_uniform(Code code, const Rect& /*rect*/, const RimFacts& /*rim*/) override {
    return code == no_data;
  }

  Result<> visit_tile(const Cells& cells, const Rect& tile, const RimFacts& rim) override {
    const std::vector<PlacedPolygon> near = set_.placed_polygons_for(tile, tile, polygons_);
    if (near.empty()) return {};
    thread_local Labeler labeler;
    Findings unused;
    const Summary patches = labeler.find_patches(cells, tile, plan_.frame, unused);
    TRY_ASSIGN(const auto sizes, with_rim(sizes_of(patches.open), patches, rim));
    for (auto begin = near.begin(); begin != near.end();) {
      const uint32_t region = begin->region;
      const auto end =
          std::ranges::upper_bound(begin, near.end(), region, {}, &PlacedPolygon::region);
      const Mask mask(set_, {std::exchange(begin, end), end}, intersect(tile, set_.box_of(region)),
                      &ruler_);
      for (const RowSpan& span : mask.spans_of_rows(tile.row, tile.end_row())) {
        add_span(span, labeler, patches, sizes, sums[region]);
      }
    }
    return {};
  }

  void add_span(const RowSpan& span, const Labeler& labeler, const Summary& patches,
                const std::vector<Uint128>& sizes, SumsAcrossBorders& of_region) const {
    const Rect& tile = patches.rect;
    const Scan& scan = labeler.scan();
    const Int128 cell_size = plan_.frame.ground != nullptr ? plan_.frame.ground->area(span.row) : 1;
    const uint16_t* const cols = scan.run_col.data();
    const uint32_t end = scan.first_run[span.row - tile.row + 1];
    size_t run = std::upper_bound(cols + scan.first_run[span.row - tile.row], cols + end,
                                  span.col - tile.col) -
                 cols - 1;
    for (int64_t col = span.col; col < span.end_col; ++run) {
      const int64_t next =
          std::min<int64_t>(span.end_col, tile.col + (run + 1 < end ? cols[run + 1] : tile.cols));
      if (const uint32_t patch = labeler.patch_of_run(run); patch != no_patch) {
        of_region[patches.open[patch].code].add_product(cell_size * (next - col),
                                                        static_cast<Int128>(sizes[patch]));
      }
      col = next;
    }
  }

  const RegionSet& set_;
  std::span<const PlacedPolygon> polygons_;
  Ruler ruler_;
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

Result<std::map<uint32_t, SumsAcrossBorders>> sum_across_borders(
    const Inputs& inputs, const Rect& leaf, std::span<const PlacedPolygon> near_the_leaf,
    const std::function<bool()>& abandoned) {
  if (near_the_leaf.empty()) return {};
  TRY_ASSIGN(auto rim, whole_tree(inputs).rim<Uint128>(leaf));
  AreasUnderMasks areas(inputs, near_the_leaf, abandoned);
  TRY(areas.descend(leaf, std::move(rim[0])));
  return std::move(areas.sums);
}

}  // namespace patchcensus
