#include "analyses/labels/labels_workload.h"

#include <variant>

#include "analyses/census/census_workload.h"
#include "paint/painter.h"
#include "paint/stored.h"

namespace patchcensus {
namespace {

constexpr std::string_view time_to_paint = "paint";

constexpr double painting_over_census = 100;
// It makes leaves of a few packs, which take about a second to paint.
constexpr double cost_of_painting_a_pack = 6;
constexpr size_t enough_fragment_bytes = 8 << 20;

// One machine keeps the summary of every leaf. Their rims then come to 16 times the map's own.
constexpr uint64_t local_leaves = 256;

// Only a cluster that is set to cut small maps finely has smaller blocks.
LabelLayout layout_of(const Inputs& inputs) {
  const int64_t fine = divide_up(inputs.grain_side, least_block_side) * least_block_side;
  return label_layout(inputs.job, inputs.map->info(),
                      fine == 0 ? labelled_block_side : std::min(labelled_block_side, fine));
}

// Both passes cut from the window's corner, so that no cut goes through a block. Only for the whole
// map are those the cuts of its shards.
WorkArea label_work_area(const Inputs& inputs, const PlanSettings& plan) {
  const Rect bounds = inputs.frame().bounds;
  if (bounds == inputs.map->info().rect() && plan.grain_side == 0) {
    WorkArea shards = census_work_area(inputs.map, bounds, plan);
    shards.weight = painting_over_census;
    return shards;
  }
  const int64_t block = layout_of(inputs).block_side;
  const int64_t side = plan.grain_side > 0 ? divide_up(plan.grain_side, block) * block : pack_side;
  return {bounds, bounds, {side, side}, [map = inputs.map](const Rect& rect) {
            return (map->uniform_code(rect) ? 1e-3 : cost_of_painting_a_pack) *
                   static_cast<double>(rect.cell_count()) / (pack_side * pack_side);
          }};
}

LocalCuts label_cuts(const Inputs& inputs) {
  const Rect bounds = inputs.frame().bounds;
  return {.bounds = bounds,
          .grain = painting_chunk(*inputs.map, layout_of(inputs)),
          .from_corner = true,
          .leaf_cells = bounds.cell_count() / local_leaves};
}

Rect region_of(const std::vector<Part>& parts) {
  const Rect& first = parts.front().branch.rect;
  const Rect& last = parts.back().branch.rect;
  return {first.col, first.row, last.end_col() - first.col, last.end_row() - first.row};
}

class RisingPass final : public CensusPass {
 public:
  using CensusPass::CensusPass;

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return label_work_area(inputs_, plan);
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override { return label_cuts(inputs_); }
  [[nodiscard]] double progress_at_end() const override { return 0; }  // Painting takes far longer.

 private:
  [[nodiscard]] bool stores_while_merging() const override { return true; }
  [[nodiscard]] bool keeps_summaries() const override { return true; }
  Result<> keep(const std::vector<Part>& parts,
                const std::vector<Summary>& summaries) const override {
    return StoredLabels(*inputs_.store, inputs_.folder).put_summaries(region_of(parts), summaries);
  }

  Result<Outcome> finish(CensusAnswer whole) const override {
    TRY_ASSIGN(Outcome outcome, CensusPass::finish(std::move(whole)));
    if (!outcome.next_pass) outcome.next_pass = time_to_paint;
    return outcome;
  }
};

struct PaintAnswer {
  std::monostate summary;  // Neighbours need nothing more of each other.
  std::vector<FragmentName> fragments;
};

Result<RimLabels> rim_of(const Rect& region, const Rect& bounds, const StoredLabels& stored) {
  return region == bounds ? RimLabels() : stored.rim(region);
}

class PaintReducer final : public Reducer<PaintAnswer> {
 public:
  PaintReducer(const Inputs& inputs, const StoredLabels& stored, LeafWatch& watch)
      : inputs_(inputs), stored_(stored), watch_(watch) {}

  Result<Summary> leaf(const Rect& rect) override {
    const FragmentSink gather = [&](const LabelFragment& fragment) {
      waiting_.append(fragment);
      return waiting_.data.size() < enough_fragment_bytes ? Result<>() : store_waiting();
    };
    const LabelLayout layout = layout_of(inputs_);
    TRY_ASSIGN(RimLabels rim, rim_of(rect, layout.bounds, stored_));
    TRY(paint_rect(*inputs_.map, inputs_.job, layout, rect, std::move(rim),
                   {inputs_.sinks.fragments ? inputs_.sinks.fragments : gather,
                    [&](uint64_t cells) { watch_.add_progress(cells); },
                    [&] { return watch_.abandoned.load(); }}));
    return {};
  }

  Result<Summary> join(Summary /*first*/, Summary /*second*/) override { return {}; }

  Result<> add(PaintAnswer other) override {
    fragments_.insert(fragments_.end(), other.fragments.begin(), other.fragments.end());
    return {};
  }

  Result<PaintAnswer> take(Summary /*summary*/) override {
    if (waiting_.blocks > 0) TRY(store_waiting());
    return PaintAnswer{.fragments = std::move(fragments_)};
  }

 private:
  Result<> store_waiting() {
    TRY_ASSIGN(fragments_.emplace_back(), stored_.put_fragment(std::exchange(waiting_, {})));
    return {};
  }

  const Inputs& inputs_;
  const StoredLabels& stored_;
  LeafWatch& watch_;
  LabelFragment waiting_;
  std::vector<FragmentName> fragments_;
};

class FallingPass final : public Pass<PaintAnswer> {
 public:
  explicit FallingPass(Inputs inputs)
      : inputs_(std::move(inputs)), stored_(*inputs_.store, inputs_.folder) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return label_work_area(inputs_, plan);
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override { return label_cuts(inputs_); }
  [[nodiscard]] const char* activity() const override { return "Painting"; }

  Result<> prepare(const std::vector<Part>& parts) const override {
    if (parts.size() == 1) return {};
    std::vector<Rect> rects;
    std::vector<uint32_t> merges_after;
    for (const Part& part : parts) {
      rects.push_back(part.branch.rect);
      merges_after.push_back(part.merges_after);
    }
    const Frame frame = inputs_.frame();
    TRY_ASSIGN(RimLabels own, rim_of(region_of(parts), frame.bounds, stored_));
    TRY_ASSIGN(auto summaries, stored_.summaries(region_of(parts), rects, frame));
    const auto label = [&](const Patch& patch) {
      return label_of(patch, inputs_.job, inputs_.map->info());
    };
    TRY_ASSIGN(const auto rims,
               hand_down(std::move(own), std::move(summaries), merges_after, frame, label));
    for (size_t i = 0; i < rims.size(); ++i) TRY(stored_.put_rim(rects[i], rims[i]));
    return {};
  }

 private:
  [[nodiscard]] Rect bounds() const override { return inputs_.frame().bounds; }

  std::unique_ptr<Reducer<PaintAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<PaintReducer>(inputs_, stored_, watch);
  }

  [[nodiscard]] std::string encode(const PaintAnswer& answer) const override {
    Writer out;
    write(out, answer.fragments);
    return out.take();
  }

  Result<PaintAnswer> decode(const Rect& /*rect*/, std::string_view bytes) const override {
    Reader in(bytes);
    PaintAnswer answer{.fragments = read_fragment_names(in)};
    if (in.finished()) return answer;
    return fail(Problem::failed, "A worker sent a malformed list of pieces; please report this.");
  }

  Result<Outcome> finish(PaintAnswer whole) const override {
    if (inputs_.sinks.fragments) return Outcome{};
    LabelIndex index{.layout = layout_of(inputs_), .fragments = std::move(whole.fragments)};
    TRY_ASSIGN(index.geo_tags, geo_tags_of(inputs_.map->info(), bounds()));
    if (!index.is_complete()) {
      return fail(Problem::failed, "The labelled map lost or repeated blocks; please report this.");
    }
    TRY(stored_.put_index(index));
    return Outcome{{{"run", {{"label_bytes", index.data_bytes()}}}}};
  }

  Inputs inputs_;
  StoredLabels stored_;
};

}  // namespace

Result<std::shared_ptr<const LocalWorkload>> labels_pass(Inputs inputs, std::string_view carried) {
  if (carried == time_to_paint) return std::make_shared<FallingPass>(std::move(inputs));
  TRY_ASSIGN(auto search, median_search_for(inputs, carried));
  return std::make_shared<RisingPass>(std::move(inputs), std::move(search));
}

}  // namespace patchcensus
