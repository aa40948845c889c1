// What the first pass of a labelled map leaves in the store for the second.
// docs/internals/formats.md gives the layouts.
//
//     <folder><rect>.<cuts>.summaries   from the first pass: the summaries of a rectangle's parts
//     <folder><rect>.rim           from the second: the final labels on a rectangle's rim
//
// A key decides its object's bytes, so attempts cannot contradict each other.
#pragma once

#include "base/bytes.h"
#include "paint/hand_down.h"
#include "store/store.h"

namespace patchcensus {

// Every method blocks. An object that is missing or altered is Problem::damaged.
class StoredLabels {
 public:
  StoredLabels(Store& store, std::string folder) : store_(store), folder_(std::move(folder)) {}

  [[nodiscard]] Result<> put_summaries(const Rect& rect, const std::vector<Summary>& parts) const;
  [[nodiscard]] Result<std::vector<Summary>> summaries(const Rect& rect,
                                                       const std::vector<Rect>& parts,
                                                       const Frame& frame) const;

  [[nodiscard]] Result<> put_rim(const Rect& rect, const RimLabels& labels) const;
  [[nodiscard]] Result<RimLabels> rim(const Rect& rect) const;

 private:
  Store& store_;
  std::string folder_;
};

}  // namespace patchcensus
