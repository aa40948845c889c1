// The slow, obvious twin of trace_outline, for `verify`. It finds each 4-way piece by flood fill,
// and walks round it face by face.
#pragma once

#include <set>

#include "outlines/outline.h"

namespace patchcensus {

[[nodiscard]] Outline outline_plainly(std::set<Place> cells);

}  // namespace patchcensus
