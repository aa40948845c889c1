// A whole job on this machine, pass after pass.
#pragma once

#include "analyses/analysis.h"

namespace patchcensus {

// It provides the store and the sink for entries itself.
[[nodiscard]] Result<ResultDocument> run_locally(Inputs inputs, int threads,
                                                 const PassListener& on_pass = {});

// The same under a watch that may call it off.
[[nodiscard]] Result<ResultDocument> run_locally(Inputs inputs, int threads, LeafWatch& watch,
                                                 const PassListener& on_pass = {});

}  // namespace patchcensus
