// One tile: from its cells to its pieces, and from the final keys of those to each cell's class.
#pragma once

#include "analyses/morphology/morphology.h"
#include "analyses/morphology/runs.h"

namespace patchcensus::morphology {

// The band holds every core cell that is within reach of the tile, and that cell's neighbours.
[[nodiscard]] inline Overlap overlap_for(const MorphologyQuestion& asked, Frame frame) {
  frame.measured_margin = 2 * asked.edge_width + 1;  // All that decides which of those are core.
  return {frame, asked.edge_width + 1};
}

// Keeps its memory from tile to tile. One for each thread.
class Tile {
 public:
  Tile(MorphologyQuestion asked, const Overlap& overlap)
      : asked_(std::move(asked)), overlap_(overlap) {}

  // All pieces of the tile and its band. Requires: `cells` hold the landscape within the frame's
  // margin of `rect`, and their palette gives each byte's first class.
  [[nodiscard]] KeyedPieces label(const Cells& cells, const Rect& rect);

  // Classifies the tile that was labeled last, and counts the cores and islets that begin in it.
  // `keys` are the final ones of its pieces.
  void classify(std::span<const Key> keys, Sums& sums);

  // Within the tile, the classes.
  [[nodiscard]] const Cells& classes() const { return classes_; }

 private:
  void find_cores(const Cells& cells);

  MorphologyQuestion asked_;
  Overlap overlap_;
  Rect rect_;
  Cells classes_;
  CellBits forest_;
  CellBits cores_;
  Runs core_runs_;
  Runs forest_runs_;
};

}  // namespace patchcensus::morphology
