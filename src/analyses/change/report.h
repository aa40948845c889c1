// The result document of a change job. docs/guide/change.md describes it.
#pragma once

#include "analyses/change/transitions.h"

namespace patchcensus {

// A result's "transitions".
[[nodiscard]] Json rows_of(const Transitions& transitions, const MapInfo& map);

// All but "fates", "run" and the warnings that every job has. It fails unless the matrix adds up to
// the cells that each census found of each class.
[[nodiscard]] Result<Json> report_change(const Inputs& inputs, const ByDate<Json>& censuses,
                                         const Transitions& transitions);

// Null if the map cannot be measured.
[[nodiscard]] inline Json hectares(const CellSize& cell, Uint128 size) {
  return cell.gives_areas() ? Json(area_ha(cell, size)) : Json();
}

}  // namespace patchcensus
