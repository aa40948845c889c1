// A whole job on this machine, pass after pass.
#pragma once

#include "analyses/inputs.h"

namespace patchcensus {

// Told of each pass as it starts. It returns what takes that pass's progress, if anything.
using PassListener = std::function<ProgressSink(const char* activity, uint64_t cells)>;

// It provides the store and the sink for entries itself.
[[nodiscard]] Result<ResultDocument> run_locally(Inputs inputs, int threads,
                                                 const PassListener& on_pass = {});

// The same results from the plain labeler, which shares no pass with them. `polygons` are the
// job's regions in the map's coordinates.
[[nodiscard]] Result<ResultDocument> verify_locally(const Inputs& inputs,
                                                    const std::vector<Region>& polygons,
                                                    const PassListener& on_pass);

}  // namespace patchcensus
