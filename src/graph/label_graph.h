// From a pack's graph to the very summary that labeling its cells would give.
#pragma once

#include "graph/load.h"
#include "label/label_tile.h"

namespace patchcensus {

// Nothing if the graph is malformed, or not one of `rect`.
// Requires: `graph` was loaded with this reclass and the frame's rule.
[[nodiscard]] std::optional<Summary> label_graph(const LoadedGraph& graph, const Rect& rect,
                                                 const Frame& frame, const Reclass& reclass,
                                                 Findings& findings, const BatchSink& enclosed);

}  // namespace patchcensus
