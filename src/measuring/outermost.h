// A class's outermost cell in each row and column of a rectangle, as a halo keeps them (halo.h).
// Each side's runs go from west to east, or from north to south.
#pragma once

#include "measuring/class_plane.h"
#include "measuring/run_tree.h"

namespace patchcensus {

// By side, and without their patches. `runs` and `plane` both hold all of the class.
[[nodiscard]] std::array<LabelledRuns, 4> outermost_in_tile(std::span<const CellRun> runs,
                                                            const ClassPlane& plane,
                                                            const Rect& tile);

// All of `front`, and what it does not hide of `back`.
[[nodiscard]] LabelledRuns overlay(const LabelledRuns& front, const LabelledRuns& back, Side side);

}  // namespace patchcensus
