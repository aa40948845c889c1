// The one idea, on one thread:
//
//     summary(region) = region is one tile ? label(tile) : merge(summary of each half)
//
// `patchcensus run` gives a surveyor to each thread, and the cluster gives one to each task.
#pragma once

#include <span>

#include "census/job.h"
#include "grid/row_span.h"
#include "grid/source.h"
#include "metrics/tally.h"
#include "packed/packed_map.h"

namespace patchcensus {

// Takes closed patches, a batch at a time.
using PatchSink = std::function<Result<>(std::span<const Patch>)>;

struct SurveyHooks {
  PatchSink patches;                // If set, gets the patches that pass the job's filter.
  ProgressSink progress;            // If set.
  std::function<bool()> abandoned;  // If set, asked between chunks whether to give up.

  // If set too, gets in place of `patches` those that come as columns.
  std::function<Result<>(const PatchBatch&)> batches;
};

class Surveyor {
 public:
  // Requires: check_job has passed, and `source` and `job` outlive the surveyor.
  Surveyor(const CellSource& source, const Job& job, SurveyHooks hooks);

  [[nodiscard]] Result<Summary> survey(const Rect& region);
  [[nodiscard]] Result<Summary> join(const Summary& first, const Summary& second);

  // Closes the patches that are still open in the summary of the whole landscape. Only one that
  // wraps round the Earth has any.
  [[nodiscard]] Result<Summary> finish(const Summary& whole);

  // Of a region in which all but `spans` is no-data. Requires: as label_chips does.
  [[nodiscard]] Result<Summary> survey_chips(const PackChips& chips, std::span<const RowSpan> spans,
                                             const Rect& region);

  // The one code that fills the region and whatever its cores depend on, if that is known unread.
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& region) const;

  // The pack whose graph stands for exactly this region, if there is one.
  [[nodiscard]] std::optional<size_t> graph_for(const Rect& region) const;

  // Counts findings that were made elsewhere, and empties them.
  [[nodiscard]] Result<> settle(Findings& findings);

  // Of all that was closed since the last call.
  [[nodiscard]] Totals take_totals() { return tally_.take(); }
  [[nodiscard]] uint64_t tiles_labeled() const { return tiles_labeled_; }

 private:
  Result<Summary> label_from_graph(size_t pack, const Rect& region);
  BatchSink batch_sink();
  Result<> keep(PatchBatch batch);
  Result<Summary> label_cells(const Rect& region);
  Result<Summary> label_tiles(const Cells& cells, const Cells& cores, const Rect& region);
  Result<Summary> settled(Summary summary);

  const CellSource& source_;
  const PackedMap* packed_;  // The same, if it is imported and its graphs may be used.
  const Job& job_;
  SurveyHooks hooks_;
  Frame frame_;
  Shape tile_;
  Tally tally_;
  Findings findings_;
  std::vector<Patch> kept_;
  Result<> batches_kept_;  // The first failure to keep one.
  uint64_t tiles_labeled_ = 0;
};

}  // namespace patchcensus
