// Places on the rims of packs. A fold does not say where its patches lie, but for its rim. So that
// is where a patch that was found in the cells can be matched with one of the index.
//
// The landscape's bounds may cut a pack short, and its rim then lies on them.
#pragma once

#include <span>

#include "grid/summary.h"
#include "index/map_index.h"
#include "metrics/measure.h"

namespace patchcensus {

// A place on the rims counts the cells along the four sides of each pack in turn.
inline constexpr uint64_t rim_cells = all_sides.size() * pack_side;
inline constexpr uint64_t most_packs_across = max_side_cells / pack_side + 1;

// The size of what an open patch has in a region.
struct Share {
  uint32_t patch = 0;  // An index into Summary::open.
  uint32_t region = 0;
  Uint128 size = 0;
};

// A run of an open patch.
struct Mark {
  uint64_t at = 0;
  uint32_t length_cells = 0;
  uint32_t patch = 0;
};

// A share that names its patch by a place on the rims, and so belongs to no summary.
struct Anchor {
  uint64_t at = 0;
  Code code = 0;
  uint32_t region = 0;
  Uint128 size = 0;
};

struct WeighedSummary : Summary {
  std::vector<Share> shares;
  std::vector<Mark> marks;
};

// To whole squares of a grid with that step.
[[nodiscard]] inline Rect rounded_out(const Rect& rect, int64_t step) {
  return box_around(tile_at(rect.col, rect.row, {step, step}),
                    tile_at(rect.end_col() - 1, rect.end_row() - 1, {step, step}));
}

[[nodiscard]] inline int64_t line_of(Side side, const Rect& rect) {
  return std::array{rect.row, rect.end_row(), rect.col, rect.end_col()}[side];
}

// The pack on whose rim that place lies.
[[nodiscard]] Rect pack_of_place(uint64_t at);

// Every run of a patch on the rim of its pack, ascending. Requires: `part` lies within one pack.
[[nodiscard]] std::vector<Mark> marks_on_rim_of_pack(const Rect& bounds, const Summary& part);

// Removes the shares of the patches that reach a pack's rim on a side of `part`. Ascending.
[[nodiscard]] std::vector<Anchor> take_anchors(const Rect& bounds, WeighedSummary& part);

// The reverse, for those anchors that lie in `part`.
// Requires: they ascend, and `part` lies within one pack.
void add_anchors(std::span<const Anchor> anchors, const Rect& bounds, WeighedSummary& part);

// What to add to `known`, which has grown from `start`, so that its shares soon reach a pack's rim.
// Requires: `known` is not yet all of `within`.
[[nodiscard]] Rect next_strip(const WeighedSummary& known, const Rect& start, const Rect& within);

}  // namespace patchcensus
