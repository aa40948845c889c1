// The labels of a map that is painted with a measure.
//
// A patch's value may be settled far above the tile in which it lies, so it cannot be worked out
// where the patch closes. Each lead hands down the values of the patches that its parts had left
// unfinished, and a leaf measures its own patches again.
#pragma once

#include "census/summarizer.h"
#include "paint/layout.h"

namespace patchcensus {

struct NamedLabel {
  Place patch = 0;
  double label = 0;

  auto fields() { return std::tie(patch, label); }
};

// Gathers the painted values of the patches that a census finishes.
class MeasuredLabels {
 public:
  // Requires: the job is painted with a measure.
  MeasuredLabels(Job job, std::vector<NamedLabel> known);
  MeasuredLabels(const MeasuredLabels&) = delete;
  MeasuredLabels& operator=(const MeasuredLabels&) = delete;

  // What that census must be given.
  [[nodiscard]] const Job& job() const { return job_; }
  [[nodiscard]] CensusHooks hooks();

  // After the census. NaN if no patch has that first cell.
  [[nodiscard]] double label_of(Place patch);

 private:
  Job job_;
  std::vector<NamedLabel> labels_;
  bool is_sorted_ = false;
};

// No more of the job than the painted measure needs.
[[nodiscard]] Job only_the_painted_measure(Job job);

}  // namespace patchcensus
