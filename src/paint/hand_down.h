// The merge tree, backwards.
//
//     F F | F .     A rectangle knows the final label of each patch on its rim. It merges its
//     parts' . g | g .     summaries once more: F reaches the rim and inherits its label, while g
//     closes . . | . .     here and is named here. Each part then knows the labels on its own rim.
#pragma once

#include <functional>

#include "base/result.h"
#include "grid/summary.h"
#include "label/label_tile.h"

namespace patchcensus {

// The final label of each of a summary's open patches, in the same order.
// For the whole landscape, the functions below work these out for themselves.
using RimLabels = std::vector<double>;

using LabelOfPatch = std::function<double(const Patch&)>;

// The label of each patch of `unclosed`, a summary that still holds its enclosed patches too.
[[nodiscard]] Result<std::vector<double>> labels_within(const Summary& unclosed, RimLabels rim,
                                                        const Frame& frame,
                                                        const LabelOfPatch& label_of);

// From the rim labels of a rectangle to those of each part. The parts make up the rectangle in this
// way: push each on a stack, and then merge the top two as often as `merges_after` says. Time and
// memory follow the parts' rims.
[[nodiscard]] Result<std::vector<RimLabels>> hand_down(RimLabels whole, std::vector<Summary> parts,
                                                       const std::vector<uint32_t>& merges_after,
                                                       const Frame& frame,
                                                       const LabelOfPatch& label_of);

}  // namespace patchcensus
