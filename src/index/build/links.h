// Finds which patches of a labeled tile touch, and along how many faces.
#pragma once

#include "label/label_tile.h"

namespace patchcensus::fold {

struct Link {
  uint32_t a = 0;  // The lower of the two patches.
  uint32_t b = 0;
  uint32_t faces = 0;  // Zero if they meet only at corners.
  uint32_t upright_faces = 0;
  uint64_t ground_length = 0;
};

// Each touching pair once. Requires: `labeler` has just found the `patches` of all the cells.
[[nodiscard]] std::vector<Link> find_links(const Labeler& labeler, const Cells& cells,
                                           const Ground* ground, size_t patches);

}  // namespace patchcensus::fold
