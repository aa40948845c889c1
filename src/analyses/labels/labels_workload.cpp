#include "analyses/labels/labels_workload.h"

#include <variant>

#include "analyses/block_cuts.h"
#include "analyses/census/census_workload.h"
#include "analyses/kept_tree.h"
#include "paint/measured_labels.h"
#include "paint/painter.h"

namespace patchcensus {
namespace {

constexpr std::string_view time_to_paint = "paint";

constexpr double painting_over_census = 100;

RasterLayout layout_of(const Inputs& inputs) {
  return label_layout(inputs.job, inputs.map->info(), inputs.block_side());
}

LocalCuts label_cuts(const Inputs& inputs) {
  const Rect bounds = inputs.frame().bounds;
  return {.bounds = bounds,
          .grain = painting_chunk(*inputs.map, layout_of(inputs)),
          .from_corner = true,
          .leaf_cells = bounds.cell_count() / KeptTree::local_leaves};
}

bool is_measured(const Inputs& inputs) {
  return inputs.job.labels == LabelWith::measure;
}

KeptTree counted_tree(Inputs inputs) {
  if (!is_measured(inputs)) inputs.job = bare(inputs.job);
  return {std::move(inputs), "counted"};
}

// Requires: the map is not painted with a measure.
LabelOfPatch plain_labels(const Inputs& inputs) {
  return [&](const Patch& patch) { return label_of(patch, inputs.job, inputs.map->info()); };
}

// It merges the parts once more, to learn the values that were settled here.
Result<> hand_down_values(const Inputs& inputs, const KeptTree& tree,
                          const std::vector<Part>& parts) {
  TRY_ASSIGN(auto own, tree.rim<NamedLabel>(tree.rect_of(parts)));
  TRY_ASSIGN(auto kept, tree.kept(parts));
  MeasuredLabels labels(inputs.job, std::move(own[0]));
  Summarizer summarizer(*inputs.map, labels.job(), labels.hooks());
  PartTree<Summary> merges(parts);
  for (size_t i = 0; i < parts.size(); ++i) {
    TRY(merges.add(i, kept[i][0], std::bind_front(&Summarizer::join, &summarizer)));
  }
  if (tree.rect_of(parts) == inputs.frame().bounds) TRY(summarizer.finish(merges.take_whole()));
  std::vector<ByRegion<std::vector<NamedLabel>>> rims(parts.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    std::vector<NamedLabel>& rim = rims[i][0];
    if (const auto& unfinished = kept[i][0].measured) {
      for (const auto& [facts, closed] : unfinished->entries) {
        rim.push_back({facts.first, labels.label_of(facts.first)});
      }
    }
  }
  return tree.put_rims(parts, rims);
}

class RisingPass final : public CensusPass {
 public:
  using CensusPass::CensusPass;

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return block_work_area(inputs_, plan, painting_over_census);
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override { return label_cuts(inputs_); }
  // Painting takes far longer than reading an index, and about as long as a census of cells.
  [[nodiscard]] double share_of_the_rest() const override {
    return (inputs_.job.uses_index() ? 0.1 : 0.5) * CensusPass::share_of_the_rest();
  }

 private:
  [[nodiscard]] bool keeps_summaries() const override { return !is_repeated(); }
  Result<> keep(const std::vector<Part>& parts,
                const std::vector<Summary>& summaries) const override {
    if (inputs_.job.measures.is_scouting) return CensusPass::keep(parts, summaries);
    return counted_tree(inputs_).keep(parts, as_one_landscape(summaries));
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

class PaintReducer final : public Reducer<PaintAnswer> {
 public:
  PaintReducer(const Inputs& inputs, const KeptTree& tree, LeafWatch& watch)
      : inputs_(inputs), tree_(tree), watch_(watch), outputs_(inputs.outputs) {}

  Result<Summary> leaf(const Rect& rect) override {
    if (is_measured(inputs_)) {
      TRY(measure_and_paint(rect));
    } else {
      TRY_ASSIGN(auto rim, tree_.rim<double>(rect));
      TRY(paint(rect, std::move(rim[0]), plain_labels(inputs_)));
    }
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
  Result<> paint(const Rect& rect, std::vector<double> rim, const LabelOfPatch& label_of) {
    return paint_rect(
        *inputs_.map, inputs_.job, layout_of(inputs_), rect, std::move(rim), label_of,
        {[&](const RasterFragment& some) { return outputs_.write(labels_output, some); },
         [&](uint64_t cells) { watch_.add_progress(cells); },
         [&] { return watch_.should_stop(); }});
  }

  Result<> measure_and_paint(const Rect& rect) {
    TRY_ASSIGN(auto known, tree_.rim<NamedLabel>(rect));
    TRY_ASSIGN(auto facts, scouted_facts(inputs_, rect));
    MeasuredLabels labels(only_the_painted_measure(inputs_.job), std::move(known[0]));
    CensusHooks hooks = labels.hooks();
    hooks.abandoned = [&] { return watch_.should_stop(); };
    Summarizer summarizer(*inputs_.map, labels.job(), hooks);
    TRY_ASSIGN(const auto summary, summarizer.summarize_leaf(rect, facts[0]));
    if (rect == inputs_.frame().bounds) TRY(summarizer.finish(summary));
    std::vector<double> rim;
    facts[0].resize(summary.open.size());  // The rest are groups.
    for (const PatchFacts& patch : facts[0]) rim.push_back(labels.label_of(patch.first));
    return paint(rect, std::move(rim),
                 [&](const Patch& patch) { return labels.label_of(patch.first); });
  }

  const Inputs& inputs_;
  const KeptTree& tree_;
  LeafWatch& watch_;
  Outputs outputs_;
};

class FallingPass final : public Pass<PaintAnswer> {
 public:
  explicit FallingPass(Inputs inputs) : inputs_(std::move(inputs)), tree_(counted_tree(inputs_)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return block_work_area(inputs_, plan, painting_over_census);
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override { return label_cuts(inputs_); }
  [[nodiscard]] const char* activity() const override { return "Painting"; }

  Result<> prepare(const std::vector<Part>& parts) const override {
    if (parts.size() == 1) return {};
    if (is_measured(inputs_)) return hand_down_values(inputs_, tree_, parts);
    return tree_.hand_down<double>(parts, [&](const Frame& /*frame*/) {
      return [&](Halves /*halves*/, std::span<const Patch> closed, Joined& /*joined*/) {
        return labels_of(closed, plain_labels(inputs_));
      };
    });
  }

 private:
  [[nodiscard]] Rect bounds() const override { return inputs_.frame().bounds; }

  std::unique_ptr<Reducer<PaintAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<PaintReducer>(inputs_, tree_, watch);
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
  KeptTree tree_;
};

}  // namespace

Result<std::shared_ptr<const LocalWorkload>> labels_pass(Inputs inputs, std::string_view carried) {
  if (carried == time_to_paint) return std::make_shared<FallingPass>(std::move(inputs));
  TRY_ASSIGN(auto medians, MedianPass::open(inputs, carried));
  return std::make_shared<RisingPass>(std::move(inputs), std::move(medians));
}

}  // namespace patchcensus
