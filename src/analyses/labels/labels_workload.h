// A labelled map takes one more pass over the same tree of tasks as its census. The census keeps
// its summaries, that pass hands labels down (analyses/kept_tree.h), and the leaves paint.
#pragma once

#include "analyses/inputs.h"
#include "exec/pass.h"

namespace patchcensus {

// Requires: the job asks for labels.
[[nodiscard]] Result<std::shared_ptr<const LocalWorkload>> labels_pass(Inputs inputs,
                                                                       std::string_view carried);

}  // namespace patchcensus
