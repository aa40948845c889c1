// True areas and lengths on a longitude/latitude map. They take a second pass over the runs of a
// tile, so that the scan of a projected map pays nothing for them.
#pragma once

#include <span>

#include "grid/summary.h"
#include "label/scan.h"

namespace patchcensus {

// In GroundUnits.
struct TrueSize {
  uint64_t area = 0;
  uint64_t length = 0;
};

struct ScannedTile {
  const Cells& cells;
  const Rect& rect;
  const Scan& scan;
  std::span<const uint32_t> root_of_label;
  std::span<const uint8_t> bytes_seen;
};

// Sets the size of each patch at its root label, and notes the length of each edge.
void measure_true_sizes(const ScannedTile& tile, const Ground& ground, std::vector<TrueSize>& sizes,
                        Findings& findings);

}  // namespace patchcensus
