// Finds which patches of a labeled tile touch, and along how many faces.
#pragma once

#include "index/build/block_list.h"
#include "label/label_tile.h"

namespace patchcensus::fold {

struct Link {
  uint32_t a;
  uint32_t b;
  uint16_t faces;  // Zero if they meet only at corners.
  uint16_t upright_faces;
};

// A pair of patches may have several links, whose faces add up.
struct Links {
  BlockList<Link> all;
  BlockList<uint64_t> lengths;  // Of each, on a longitude/latitude map.
};

// Requires: `labeler` has just found the patches of all the cells.
[[nodiscard]] Links find_links(const Labeler& labeler, const Cells& cells, const Ground* ground);

}  // namespace patchcensus::fold
