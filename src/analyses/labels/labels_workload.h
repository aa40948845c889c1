// A labelled map as two passes over the same tree of tasks.
//
// The first is the census itself, in which each lead also stores its parts' summaries. In the
// second, each lead reads those and the labels on its own rim, and stores the labels on each part's
// rim before it publishes the parts. The leaves paint, and answer with the names of their
// fragments.
#pragma once

#include "analyses/inputs.h"
#include "exec/pass.h"

namespace patchcensus {

// Requires: the job asks for labels.
[[nodiscard]] Result<std::shared_ptr<const LocalWorkload>> labels_pass(Inputs inputs,
                                                                       std::string_view carried);

}  // namespace patchcensus
