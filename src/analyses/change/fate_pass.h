// The pass that finds each patch's fate.
//
// The census of each date has kept its summaries. This pass hands the final name and the size of
// each open patch down both trees (analyses/kept_tree.h), so that a tile knows which whole patches
// its pieces link. The pieces then climb the tree by name. A patch is finished where its pieces
// have all its cells, so no rims are needed, and the antimeridian needs no case of its own.
#pragma once

#include "analyses/change/fates.h"
#include "analyses/kept_tree.h"

namespace patchcensus {

// `inputs` are always those of the whole job. Both censuses must be cut as this pass is.
[[nodiscard]] WorkArea fate_work_area(const Inputs& inputs, const PlanSettings& plan);
[[nodiscard]] LocalCuts fate_cuts(const Inputs& inputs);
[[nodiscard]] KeptTree tree_for_fates(Date date, const Inputs& inputs);

// It leaves `next` as its Outcome::next_pass.
[[nodiscard]] PassPointer fate_pass(Inputs inputs, std::string next);

}  // namespace patchcensus
