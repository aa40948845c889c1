// What depends on the holes of cores: core openings, and which edge is perforation.
#pragma once

#include "analyses/morphology/morphology.h"
#include "analyses/morphology/runs.h"

namespace patchcensus::morphology {

// Within `tile`, it turns the background in holes into core opening. It turns their edge into
// perforation, unless a core inside the hole is within reach. `runs` are those of the cores and
// gaps of the tile and its band, and `keys` are the final ones of their pieces.
void classify_holes(const Runs& runs, std::span<const Key> keys, const MorphologyQuestion& asked,
                    const Rect& tile, Cells& classes);

}  // namespace patchcensus::morphology
