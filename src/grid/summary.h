// What a rectangle's neighbours need to know about it.
//
//     F F . W      Two open patches, F and W, and four rims made of runs that point at them.
//     . g . W      The patch g reaches no rim, so it is closed, and no part of the summary.
//     F F F F      Its size follows the rectangle's rim, never its area.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "grid/frame.h"

namespace patchcensus {

enum Side { north, south, west, east };
inline constexpr std::array<Side, 4> all_sides{north, south, west, east};

[[nodiscard]] constexpr bool is_upright(Side side) {
  return side == west || side == east;
}

[[nodiscard]] inline int64_t length_of(Side side, const Rect& rect) {
  return is_upright(side) ? rect.rows : rect.cols;
}

// Whether this side of `rect` is a seam, or else the edge of the landscape.
[[nodiscard]] bool is_seam(Side side, const Rect& rect, const Frame& frame);

inline constexpr uint32_t no_patch = UINT32_MAX;

struct RimRun {
  uint32_t length_cells = 0;
  uint32_t patch = no_patch;  // An index into Summary::open, or no_patch for no-data.

  bool operator==(const RimRun&) const = default;
};

// From west to east, or from north to south.
using Rim = std::vector<RimRun>;

inline void extend(Rim& rim, RimRun run) {
  if (!rim.empty() && rim.back().patch == run.patch) {
    rim.back().length_cells += run.length_cells;
  } else {
    rim.push_back(run);
  }
}

struct MeasuredPart;

struct Summary {
  Rect rect;
  // Their perimeters count every face on a rim, until a merge corrects it.
  std::vector<Patch> open;
  std::array<Rim, 4> rims;  // By Side. Empty on the landscape's own edge, which is no rim.

  // None, or one summary of the same rectangle whose patches are the disjunct cores
  // (label/cores.h).
  std::vector<Summary> cores;

  // What the job's measures know of unfinished patches (measuring/measured_part.h). Often null.
  std::shared_ptr<const MeasuredPart> measured;

  bool operator==(const Summary&) const = default;
};

// What labeling and merging have settled for good. They append, and the caller empties it.
struct Findings {
  std::vector<Patch> closed;
  std::vector<Edge> edges;  // The same two classes may appear many times.
  uint64_t no_data_cells = 0;
  std::vector<Patch> closed_cores;

  // Notes `faces` between two codes, unless they are the same.
  void add_edge(Code a, Code b, uint64_t faces, bool upright, Uint128 ground_length = 0) {
    if (a == b) return;
    edges.push_back({std::min(a, b), std::max(a, b), faces, upright ? faces : 0, ground_length});
  }
  void clear() {
    closed.clear();
    closed_cores.clear();
    edges.clear();
    no_data_cells = 0;
  }
};

// Drops the rims that lie on the landscape's edge, and reports their faces as edges.
void drop_outer_rims(Summary& summary, const Frame& frame, Findings& findings);

// Moves the patches that no rim points at into `findings`. The rest are numbered in the order in
// which the rims meet them, so a rectangle's summary is the same however it was put together.
void close_enclosed_patches(Summary& summary, Findings& findings);

}  // namespace patchcensus
