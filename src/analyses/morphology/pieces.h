// Joins the cores, gaps and forest patches of rectangles that overlap.
//
// A cell's class can depend on a core that lies within reach, but in another tile. A census's
// summary tells only of patches that touch the tile. So here each rectangle is labeled together
// with a band of cells around it, and neighbours both label the band along their seam:
//
//     first    ------|-----:-----|           Each lists its pieces along the band's two outer
//     second         |-----:-----|------     lines. Pieces that hold the same cell are one.
//
// All that we need to know of a whole core, gap or patch is the least key among its pieces.
#pragma once

#include <map>
#include <set>
#include <span>

#include "base/bytes.h"
#include "grid/summary.h"

namespace patchcensus::morphology {

// A piece's key is its first cell, counted from 1. This key stands in for it in a gap that touches
// the landscape's edge, and in a patch that has a core.
using Key = uint64_t;
inline constexpr Key marked = 0;

// Cores and gaps share a layer, since every cell lies in one or the other.
enum Layer : uint8_t { cores_and_gaps, patches };

// A row or a column of one layer.
struct Line {
  Layer layer = cores_and_gaps;
  bool is_upright = false;
  int64_t at = 0;

  auto operator<=>(const Line&) const = default;
};

// The rows or columns in which a line runs through one piece.
struct Span {
  int64_t begin = 0;
  int64_t end = 0;
  uint32_t piece = 0;
};

struct KeyedPieces {
  Rect rect;  // Without the band.
  std::vector<Key> keys;
  std::map<Line, std::vector<Span>> lines;
};

// A landscape, and the width of the band by which its rectangles overlap.
struct Overlap {
  Frame frame;
  int64_t band = 0;

  // The lines along the rectangle's seams.
  [[nodiscard]] std::set<Line> lines_of(const Rect& rect) const;

  // The summary of the rectangle that these parts make up: the pieces that reach its lines, in the
  // order in which the lines meet them. It is the same however the rectangle was cut. A single
  // part may have any further pieces. Time and memory follow the parts' rims.
  [[nodiscard]] KeyedPieces join(std::span<const KeyedPieces> parts) const;

  // From the final keys of that summary's pieces to those of each part's.
  [[nodiscard]] Result<std::vector<std::vector<Key>>> hand_down(
      std::span<const Key> keys, std::span<const KeyedPieces> parts) const;

  // For a summary. If `in` is still ok after reading, it is safe to join.
  void write(Writer& out, const KeyedPieces& summary) const;
  [[nodiscard]] KeyedPieces read(Reader& in, const Rect& rect) const;
};

}  // namespace patchcensus::morphology
