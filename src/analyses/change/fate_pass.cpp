#include "analyses/change/fate_pass.h"

#include "analyses/census/census_workload.h"
#include "analyses/change/overlay.h"
#include "analyses/tile_pass.h"

namespace patchcensus {
namespace {

// How many times as long as a plain census of an imported map it takes.
constexpr double fates_over_fold = 200;

bool is_possible(const LinkedPatch& patch, const Rect& bounds) {
  const auto is_inside = [&](Place at) { return bounds.contains({col_of(at), row_of(at), 1, 1}); };
  return patch.code >= min_code && patch.code <= max_code && is_inside(patch.first) &&
         (patch.links() == 0 || is_inside(patch.least_link));
}

struct FateAnswer {
  UnfinishedPatches summary;
  FateTotals totals;
  OutputParts outputs;
};

class FateReducer final : public Reducer<FateAnswer> {
 public:
  FateReducer(const Inputs& inputs, const ByDate<KeptTree>& trees, LeafWatch& watch)
      : inputs_(inputs),
        trees_(trees),
        watch_(watch),
        outputs_(inputs.outputs),
        table_(inputs, outputs_) {}

  Result<Summary> leaf(const Rect& rect) override {
    Rims rims;
    for (const Date date : both_dates) {
      TRY_ASSIGN(auto rim, trees_[date].rim<WholePatch>(rect));
      rims[date] = std::move(rim[0]);
    }
    return overlay(inputs_, rect, std::move(rims), table_, watch_);
  }

  Result<Summary> join(Summary first, Summary second) override {
    for (const auto& [name, patch] : second.patches) TRY(first.add(name.first, patch, table_));
    return first;
  }

  Result<> add(FateAnswer other) override {
    table_.totals.add(other.totals);
    outputs_.add(std::move(other.outputs));
    return {};
  }

  Result<FateAnswer> take(Summary summary) override {
    TRY(table_.flush());
    TRY_ASSIGN(OutputParts parts, outputs_.finish());
    return FateAnswer{std::move(summary), std::move(table_.totals), std::move(parts)};
  }

 private:
  const Inputs& inputs_;
  const ByDate<KeptTree>& trees_;
  LeafWatch& watch_;
  Outputs outputs_;
  FateTable table_;
};

class FatePass final : public Pass<FateAnswer> {
 public:
  FatePass(Inputs inputs, std::string next)
      : inputs_(std::move(inputs)),
        trees_{tree_for_fates(before, inputs_), tree_for_fates(after, inputs_)},
        next_(std::move(next)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return fate_work_area(inputs_, plan);
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override { return fate_cuts(inputs_); }
  [[nodiscard]] const char* activity() const override { return "Linking"; }
  [[nodiscard]] double share_of_the_rest() const override { return 0.85; }

  Result<> prepare(const std::vector<Part>& parts) const override {
    for (const KeptTree& tree : trees_) {
      TRY(tree.hand_down<WholePatch>(parts, [](const Frame& /*frame*/) { return as_whole; }));
    }
    return {};
  }

 private:
  [[nodiscard]] Rect bounds() const override { return inputs_.frame().bounds; }

  std::unique_ptr<Reducer<FateAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<FateReducer>(inputs_, trees_, watch);
  }

  [[nodiscard]] std::string encode(const FateAnswer& answer) const override {
    Writer out;
    out.number(answer.summary.patches.size());
    for (const auto& [name, patch] : answer.summary.patches) {
      out.number(name.first);
      write_fields(out, patch);
    }
    answer.totals.write(out);
    write(out, answer.outputs);
    return out.take();
  }

  Result<FateAnswer> decode(const Rect& /*rect*/, std::string_view bytes) const override {
    Reader in(bytes);
    FateAnswer answer;
    for (size_t left = in.count(); left > 0; --left) {
      const auto date = static_cast<Date>(in.number_up_to(after));
      UnfinishedPatch patch;
      read_fields(in, patch);
      in.require(is_possible(patch.seen, bounds()));
      answer.summary.patches[{date, patch.seen.first}] = patch;
    }
    answer.totals = FateTotals::read(in);
    answer.outputs = read_output_parts(in);
    if (in.finished()) return answer;
    return malformed_answer();
  }

  Result<Outcome> finish(FateAnswer whole) const override {
    if (!whole.summary.patches.empty()) return patches_changed(bounds());
    Outcome outcome{.document = {{fates_output, whole.totals.report(inputs_.map->info().cell)}},
                    .next_pass = next_};
    TRY(inputs_.complete_output(fates_output, whole.outputs, outcome));
    return outcome;
  }

  Inputs inputs_;
  ByDate<KeptTree> trees_;
  std::string next_;
};

}  // namespace

WorkArea fate_work_area(const Inputs& inputs, const PlanSettings& plan) {
  WorkArea shards = census_work_area(inputs.map, inputs.frame().bounds, plan);
  shards.weight = fates_over_fold * (inputs.job.measures.needs.cells ? measures_over_cells : 1);
  return shards;
}

LocalCuts fate_cuts(const Inputs& inputs) {
  const Rect bounds = inputs.frame().bounds;
  return {.bounds = bounds,
          .grain = inputs.chunk_shape(),
          .leaf_cells = std::max<uint64_t>(pack_side * pack_side,
                                           bounds.cell_count() / KeptTree::local_leaves)};
}

KeptTree tree_for_fates(Date date, const Inputs& inputs) {
  Inputs of_date = inputs_at(date, inputs);
  of_date.job = bare(of_date.job);
  return {std::move(of_date), "counted"};
}

PassPointer fate_pass(Inputs inputs, std::string next) {
  return std::make_shared<FatePass>(std::move(inputs), std::move(next));
}

}  // namespace patchcensus
