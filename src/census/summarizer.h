// The one idea, on one thread:
//
//     summary(rectangle) = rectangle is one tile ? label(tile) : merge(summary of each half)
//
// `patchcensus run` gives a summarizer to each thread, and the cluster gives one to each task.
#pragma once

#include <span>

#include "census/job.h"
#include "census/pyramid.h"
#include "grid/source.h"
#include "index/map_index.h"
#include "measuring/measurer.h"
#include "metrics/tally.h"

namespace patchcensus {

// Takes closed patches, a batch at a time.
using PatchSink = std::function<Result<>(PatchList)>;

struct CensusHooks {
  PatchSink patches;                // If set, gets the patches that pass the job's filter.
  ProgressSink progress;            // If set.
  std::function<bool()> abandoned;  // If set, asked between chunks whether to give up.

  // If set too, gets in place of `patches` those that come as columns.
  std::function<Result<>(const PatchBatch&)> batches;

  std::function<Result<>(std::span<const LinkRow>)> links;  // If set.

  // If set, gets the same patches as `patches` does, each with its outline as WKB.
  std::function<Result<>(PatchList, std::span<const std::string>)> outlines;
};

// Up to four by four of the source's chunks, within the cells of a pack.
[[nodiscard]] Shape many_chunks(const CellSource& source);

class Summarizer {
 public:
  // Requires: check_job has passed, and `source`, `job` and `search` outlive the summarizer.
  Summarizer(const CellSource& source, const Job& job, CensusHooks hooks,
             const MedianSearch* search = nullptr);

  // `rim` has the facts of the whole of each open patch, if the job's measures need those.
  [[nodiscard]] Result<Summary> summarize_leaf(const Rect& rect, std::vector<PatchFacts> rim);

  // These two require that they do not. The cells are regrouped, and have the job's margin.
  [[nodiscard]] Result<Summary> summarize(const Rect& rect);
  [[nodiscard]] Result<Summary> summarize(const Cells& cells, const Rect& rect);

  [[nodiscard]] Result<Summary> join(const Summary& first, const Summary& second);

  // Closes the patches that are still open in the summary of the whole landscape. Only one that
  // wraps round the Earth has any.
  [[nodiscard]] Result<Summary> finish(const Summary& whole);

  // Counts findings that were made elsewhere, and empties them.
  [[nodiscard]] Result<> settle(Findings& findings);

  // Counts and lists patches whose measures were taken elsewhere, and empties them.
  [[nodiscard]] Result<> settle(MeasuredRows& rows);

  // Of all that was closed since the last call.
  [[nodiscard]] Totals take_totals();
  [[nodiscard]] uint64_t tiles_labeled() const { return tiles_labeled_; }

 private:
  class SecondPass;

  // What a rectangle is put together from.
  enum class Pieces { packs, squares, cells };

  // The one code that fills the rectangle and its margin, if that is known
  // unread.
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const;

  [[nodiscard]] FoldQuery fold_query() const;
  Result<Summary> summarize(const Rect& rect, Pieces pieces, bool is_top = false);
  Result<Summary> recall(const std::string& key, const Rect& rect, Pieces pieces);
  Result<Summary> put_together(const Rect& rect, Pieces pieces);
  Result<Summary> from_index(const Rect& rect, std::optional<Summary> summary);
  BatchSink batch_sink();
  Result<> keep(PatchBatch batch);
  Result<> keep(const PatchList& patches, std::span<const std::string> outlines = {});
  Result<Summary> label_cells(const Rect& rect);
  Result<Summary> label_tile(const Cells& cells, const Rect& tile, std::span<const PatchFacts> rim);
  Result<Summary> settled(Summary summary);
  Result<Summary> merge(Halves halves);

  const CellSource& source_;
  const MapIndex* index_;  // Null unless the source has one and the job can use it.
  const Job& job_;
  CensusHooks hooks_;
  Frame frame_;
  Shape tile_;
  Tally tally_;
  std::optional<SummaryPyramid> pyramid_;  // Unless the job needs more than summaries and totals.
  std::optional<Totals> recalled_;         // These count besides the tally's.
  Findings findings_;
  MeasureSet measures_;
  std::vector<Patch> enclosed_;  // Patches from batches, which wait to be measured.
  MeasuredRows rows_;
  MeasuredRows kept_;
  Result<> batches_kept_;  // The first failure to keep one.
  uint64_t tiles_labeled_ = 0;
};

}  // namespace patchcensus
