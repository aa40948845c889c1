// The first pass joins the pieces up the tree, and each lead keeps its parts' summaries. The second
// hands the final keys down (analyses/kept_tree.h), and the leaves classify their cells.
#include "analyses/kept_tree.h"
#include "analyses/morphology/leaf.h"
#include "analyses/tile_pass.h"

namespace patchcensus::morphology {
namespace {

constexpr std::string_view time_to_classify = "classify";

// Both passes are cut alike.
template <class Answer>
class MorphologyPass : public Pass<Answer> {
 public:
  MorphologyPass(Inputs inputs, MorphologyQuestion asked)
      : inputs_(std::move(inputs)),
        asked_(std::move(asked)),
        overlap_(overlap_for(asked_, inputs_.frame())),
        tree_(inputs_, "pieces") {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const final {
    return block_work_area(inputs_, plan, static_cast<double>(cost_of(asked_).per_cell));
  }
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const final {
    return {bounds(), chunk_shape(inputs_), /*from_corner=*/true,
            bounds().cell_count() / KeptTree::local_leaves};
  }

 protected:
  [[nodiscard]] Rect bounds() const final { return overlap_.frame.bounds; }

  Inputs inputs_;
  MorphologyQuestion asked_;
  Overlap overlap_;
  KeptTree tree_;
};

struct Summarized {
  KeyedPieces summary;
};

class RisingPass final : public MorphologyPass<Summarized> {
 public:
  using MorphologyPass::MorphologyPass;

  [[nodiscard]] double share_of_the_rest() const override { return 0.25; }

 private:
  class Joiner final : public Reducer<Summarized> {
   public:
    Joiner(const RisingPass& pass, LeafWatch& watch)
        : overlap_(pass.overlap_), leaf_(pass.inputs_, pass.asked_, watch) {}

    Result<KeyedPieces> leaf(const Rect& rect) override { return leaf_.summarize(rect); }
    Result<KeyedPieces> join(KeyedPieces first, KeyedPieces second) override {
      return overlap_.join(std::array{std::move(first), std::move(second)});
    }
    Result<> add(Summarized /*other*/) override { return {}; }
    Result<Summarized> take(KeyedPieces summary) override { return Summarized{std::move(summary)}; }

   private:
    const Overlap& overlap_;
    Leaf leaf_;
  };

  std::unique_ptr<Reducer<Summarized>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<Joiner>(*this, watch);
  }

  [[nodiscard]] std::string encode(const Summarized& answer) const override {
    Writer out;
    overlap_.write(out, answer.summary);
    return out.take();
  }

  Result<Summarized> decode(const Rect& rect, std::string_view bytes) const override {
    Reader in(bytes);
    Summarized answer{overlap_.read(in, rect)};
    if (in.finished()) return answer;
    return malformed_answer();
  }

  [[nodiscard]] bool keeps_summaries() const override { return true; }
  Result<> keep(const std::vector<Part>& parts,
                const std::vector<KeyedPieces>& summaries) const override {
    return tree_.keep_bytes(parts, [&](Writer& out) {
      for (const KeyedPieces& summary : summaries) overlap_.write(out, summary);
    });
  }

  Result<Outcome> finish(Summarized /*whole*/) const override {
    return Outcome{.next_pass = std::string(time_to_classify)};
  }
};

using Classified = TileAnswer<Sums>;

class FallingPass final : public MorphologyPass<Classified> {
 public:
  using MorphologyPass::MorphologyPass;

  [[nodiscard]] const char* activity() const override { return "Classifying"; }

  Result<> prepare(const std::vector<Part>& parts) const override {
    if (parts.size() == 1) return {};
    std::vector<KeyedPieces> summaries;
    TRY(tree_.read_kept_bytes(parts, [&](Reader& in) {
      for (const Part& part : parts) summaries.push_back(overlap_.read(in, tree_.rect_of(part)));
    }));
    TRY_ASSIGN(auto own, tree_.rim<Key>(tree_.rect_of(parts)));
    TRY_ASSIGN(auto keys, overlap_.hand_down(own[0], summaries));
    std::vector<ByRegion<std::vector<Key>>> rims(parts.size());
    for (size_t i = 0; i < parts.size(); ++i) rims[i][0] = std::move(keys[i]);
    return tree_.put_rims(parts, rims);
  }

 private:
  class Classifier final : public SumsReducer<Sums> {
   public:
    Classifier(const FallingPass& pass, LeafWatch& watch)
        : SumsReducer(pass.inputs_), tree_(pass.tree_), leaf_(pass.inputs_, pass.asked_, watch) {}

    Result<std::monostate> leaf(const Rect& rect) override {
      TRY_ASSIGN(auto keys, tree_.rim<Key>(rect));
      TRY(leaf_.classify(rect, keys[0], sums_, outputs_));
      return {};
    }

   private:
    const KeptTree& tree_;
    Leaf leaf_;
  };

  std::unique_ptr<Reducer<Classified>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<Classifier>(*this, watch);
  }

  [[nodiscard]] bool stores_while_merging() const override { return false; }

  [[nodiscard]] std::string encode(const Classified& answer) const override {
    return answer.encode();
  }
  Result<Classified> decode(const Rect& /*rect*/, std::string_view bytes) const override {
    return Classified::decode(bytes);
  }

  Result<Outcome> finish(Classified whole) const override {
    Outcome outcome{.document = result_of(whole.sums, inputs_)};
    TRY(inputs_.complete_output(map_output, whole.outputs, outcome));
    return outcome;
  }
};

}  // namespace

// It reads cells where a census reads an index, and labels them several times.
Cost cost_of(const MorphologyQuestion& asked) {
  return {.per_cell = 100 + static_cast<uint64_t>(asked.edge_width)};
}

PassPointer pass_after(std::string_view carried, Inputs inputs, MorphologyQuestion asked) {
  if (carried.empty()) return std::make_shared<RisingPass>(std::move(inputs), std::move(asked));
  return std::make_shared<FallingPass>(std::move(inputs), std::move(asked));
}

}  // namespace patchcensus::morphology
