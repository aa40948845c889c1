#include "analyses/labels/labels_workload.h"

#include <variant>

#include "analyses/block_cuts.h"
#include "analyses/census/census_workload.h"
#include "paint/painter.h"
#include "paint/stored.h"

namespace patchcensus {
namespace {

constexpr std::string_view time_to_paint = "paint";

constexpr double painting_over_census = 100;

// One machine keeps the summary of every leaf. Their rims then come to 16 times the map's own.
constexpr uint64_t local_leaves = 256;

RasterLayout layout_of(const Inputs& inputs) {
  return label_layout(inputs.job, inputs.map->info(), inputs.block_side());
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
    return block_work_area(inputs_, plan, painting_over_census);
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
  OutputParts outputs;
};

Result<RimLabels> rim_of(const Rect& region, const Rect& bounds, const StoredLabels& stored) {
  return region == bounds ? RimLabels() : stored.rim(region);
}

class PaintReducer final : public Reducer<PaintAnswer> {
 public:
  PaintReducer(const Inputs& inputs, const StoredLabels& stored, LeafWatch& watch)
      : inputs_(inputs), stored_(stored), watch_(watch), outputs_(inputs.outputs) {}

  Result<Summary> leaf(const Rect& rect) override {
    const RasterLayout layout = layout_of(inputs_);
    TRY_ASSIGN(RimLabels rim, rim_of(rect, layout.bounds, stored_));
    TRY(paint_rect(*inputs_.map, inputs_.job, layout, rect, std::move(rim),
                   {[&](const RasterFragment& some) { return outputs_.write(labels_output, some); },
                    [&](uint64_t cells) { watch_.add_progress(cells); },
                    [&] { return watch_.abandoned.load(); }}));
    return {};
  }

  Result<Summary> join(Summary /*first*/, Summary /*second*/) override { return {}; }

  Result<> add(PaintAnswer other) override {
    outputs_.add(std::move(other.outputs));
    return {};
  }

  Result<PaintAnswer> take(Summary /*summary*/) override {
    TRY_ASSIGN(OutputParts parts, outputs_.finish());
    return PaintAnswer{.outputs = std::move(parts)};
  }

 private:
  const Inputs& inputs_;
  const StoredLabels& stored_;
  LeafWatch& watch_;
  Outputs outputs_;
};

class FallingPass final : public Pass<PaintAnswer> {
 public:
  explicit FallingPass(Inputs inputs)
      : inputs_(std::move(inputs)), stored_(*inputs_.store, inputs_.folder) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return block_work_area(inputs_, plan, painting_over_census);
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
    write(out, answer.outputs);
    return out.take();
  }

  Result<PaintAnswer> decode(const Rect& /*rect*/, std::string_view bytes) const override {
    Reader in(bytes);
    PaintAnswer answer{.outputs = read_output_parts(in)};
    if (in.finished()) return answer;
    return fail(Problem::failed, "A worker sent a malformed list of pieces; please report this.");
  }

  Result<Outcome> finish(PaintAnswer whole) const override {
    Outcome outcome;
    TRY(inputs_.complete_output(labels_output, whole.outputs, outcome));
    return outcome;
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
