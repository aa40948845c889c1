// The pass down the tree, within one leaf: from facts about the patches on its rim to each tile.
//
//     descend(rectangle, rim) = rectangle is one tile ? visit it
//                                                     : hand `rim` down to its parts, and descend
//
// Keeping every tile's summary from the first pass would take memory in step with the area. So a
// rectangle summarizes its parts anew, a few hundred at a time, which costs one census for each
// 256-fold of area. analyses/kept_tree.h brings the facts from the root to the leaves.
#pragma once

#include "census/summarizer.h"
#include "grid/margin.h"
#include "label/regroup.h"
#include "merge/hand_down.h"

namespace patchcensus {

// Cuts `rect` into at most 256 parts, along a grid of `step` that starts at the corner of `anchor`.
[[nodiscard]] Cutting cut_for_descent(const Rect& rect, Shape step, const Rect& anchor);

// Which patches of Labeler::find_patches stay open, in the order that close_enclosed_patches gives.
[[nodiscard]] std::vector<uint32_t> open_patches_of(const Summary& unclosed, const Frame& frame);

struct DescentPlan {
  Job job;      // For the summaries: no more of the real job than the facts depend on.
  Frame frame;  // The real job's, whose margin is read with each chunk.
  Shape chunk;  // What is read at once, on a grid that starts at the corner of `anchor`.
  Rect anchor;
  Shape tile;  // On a grid that starts at the corner of each chunk.
  std::function<bool()> abandoned;
};

// It visits the same tiles in the same order each time. For one thread.
template <class Fact>
class Descent {
 public:
  // One fact for each of a summary's open patches, in the same order.
  using RimFacts = std::vector<Fact>;

  // Requires: `source` outlives it.
  Descent(const CellSource& source, DescentPlan plan)
      : source_(source),
        plan_(std::move(plan)),
        summarizer_(source, plan_.job, {.abandoned = plan_.abandoned}) {}
  virtual ~Descent() = default;

  [[nodiscard]] Result<> descend(const Rect& rect, RimFacts rim) {
    if (!plan_.frame.wraps || rect != plan_.frame.bounds)
      return visit(rect, nullptr, std::move(rim));
    TRY_ASSIGN(auto rims, rims_of({{rect}, {0}}, nullptr, {}));  // Across the antimeridian.
    return visit(rect, nullptr, std::move(rims[0]));
  }

 protected:
  // As in FactsOfClosed.
  virtual Result<std::vector<Fact>> facts_of_closed(Halves halves, std::span<const Patch> closed,
                                                    Joined& joined) = 0;

  // `code` fills the rectangle, after the reclass. Returns whether that makes reading it needless.
  virtual Result<bool> visit_uniform(Code code, const Rect& rect, const RimFacts& rim) = 0;

  // The cells are regrouped.
  virtual Result<> visit_tile(const Cells& cells, const Rect& tile, const RimFacts& rim) = 0;

  // The last two rectangles that were visited or merged now make one.
  virtual Result<> visit_merge() { return {}; }

  // `facts` has one for each patch that Labeler::find_patches gave. Puts those of the rim in place.
  Result<std::vector<Fact>> with_rim(std::vector<Fact> facts, const Summary& unclosed,
                                     const RimFacts& rim) const {
    const std::vector<uint32_t> open = open_patches_of(unclosed, plan_.frame);
    if (open.size() != rim.size()) return patches_changed(unclosed.rect);
    for (size_t i = 0; i < rim.size(); ++i) facts[open[i]] = rim[i];
    return facts;
  }

  const CellSource& source_;
  const DescentPlan plan_;

 private:
  // `cells` is null until the rectangle has been read.
  Result<> visit(const Rect& rect, const Cells* cells, RimFacts rim) {
    if (plan_.abandoned && plan_.abandoned()) return fail(Problem::failed, "It was called off.");
    if (const auto code = cells == nullptr ? source_.uniform_code(rect) : std::nullopt) {
      TRY_ASSIGN(const bool done, visit_uniform(reclassed(plan_.job.reclass, *code), rect, rim));
      if (done) return {};
    }
    const Cutting cutting = cells == nullptr ? cut_for_descent(rect, plan_.chunk, plan_.anchor)
                                             : cut_for_descent(rect, plan_.tile, rect);
    if (cutting.parts.size() == 1) {
      if (cells != nullptr) return visit_tile(*cells, rect, rim);
      thread_local Cells chunk;
      // A chunk at the map's edge lacks part of its margin. Growing later would hold two buffers.
      chunk.reset(grown(rect, plan_.frame.margin()));
      TRY(read_with_margin(source_, rect, plan_.frame, chunk));
      regroup(chunk, plan_.job.reclass);
      return visit(rect, &chunk, std::move(rim));
    }
    TRY_ASSIGN(auto rims, rims_of(cutting, cells, std::move(rim)));
    for (size_t i = 0; i < rims.size(); ++i) {
      TRY(visit(cutting.parts[i], cells, std::move(rims[i])));
      for (uint32_t left = cutting.merges_after[i]; left > 0; --left) TRY(visit_merge());
    }
    return {};
  }

  Result<std::vector<RimFacts>> rims_of(const Cutting& cutting, const Cells* cells, RimFacts rim) {
    std::vector<Summary> summaries;
    for (const Rect& part : cutting.parts) {
      TRY_ASSIGN(summaries.emplace_back(), cells == nullptr ? summarizer_.summarize(part)
                                                            : summarizer_.summarize(*cells, part));
    }
    return hand_down<Fact>(std::move(rim), std::move(summaries), cutting.merges_after, plan_.frame,
                           std::bind_front(&Descent::facts_of_closed, this));
  }

  Summarizer summarizer_;
};

}  // namespace patchcensus
