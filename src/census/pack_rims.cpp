#include "census/pack_rims.h"

#include "packed/block.h"

namespace patchcensus {
namespace {

uint64_t place_on_rims(Side side, int64_t col, int64_t row) {
  const uint64_t pack = row / pack_side * most_packs_across + col / pack_side;
  return pack * rim_cells + side * pack_side + (is_upright(side) ? row : col) % pack_side;
}

// Outwards from that side, to the next line of a grid.
int64_t cells_to_line(Side side, const Rect& rect, int64_t step) {
  const int64_t line = line_of(side, rect);
  return side == north || side == west ? (line + step - 1) % step + 1 : step - line % step;
}

Rect strip_beyond(Side side, const Rect& rect, int64_t cells) {
  const int64_t from = line_of(side, rect) - (side == north || side == west ? cells : 0);
  return is_upright(side) ? Rect{from, rect.row, cells, rect.rows}
                          : Rect{rect.col, from, rect.cols, cells};
}

}  // namespace

Rect pack_of_place(uint64_t at) {
  const uint64_t pack = at / rim_cells;
  return {static_cast<int64_t>(pack % most_packs_across * pack_side),
          static_cast<int64_t>(pack / most_packs_across * pack_side), pack_side, pack_side};
}

std::vector<Mark> marks_on_rim_of_pack(const Rect& bounds, const Summary& part) {
  const Rect pack = intersect(rounded_out(part.rect, pack_side), bounds);
  std::vector<Mark> marks;
  for (const Side side : all_sides) {
    if (line_of(side, part.rect) != line_of(side, pack)) continue;
    uint64_t at = place_on_rims(side, part.rect.col, part.rect.row);
    for (const RimRun& run : part.rims[side]) {
      if (run.patch != no_patch) marks.push_back({at, run.length_cells, run.patch});
      at += run.length_cells;
    }
  }
  return marks;
}

std::vector<Anchor> take_anchors(const Rect& bounds, WeighedSummary& part) {
  std::vector<std::optional<uint64_t>> places(part.open.size());
  for (const Side side : all_sides) {
    const int64_t line = line_of(side, part.rect);
    if (line % pack_side != 0 && line != line_of(side, bounds)) continue;
    int64_t col = side == east ? line - 1 : part.rect.col;
    int64_t row = side == south ? line - 1 : part.rect.row;
    for (const RimRun& run : part.rims[side]) {
      if (run.patch != no_patch) places[run.patch] = place_on_rims(side, col, row);
      (is_upright(side) ? row : col) += run.length_cells;
    }
  }
  std::vector<Anchor> anchors;
  std::erase_if(part.shares, [&](const Share& share) {
    const auto at = places[share.patch];
    if (at) anchors.push_back({*at, part.open[share.patch].code, share.region, share.size});
    return at.has_value();
  });
  std::ranges::stable_sort(anchors, {}, &Anchor::at);
  return anchors;
}

void add_anchors(std::span<const Anchor> anchors, const Rect& bounds, WeighedSummary& part) {
  if (anchors.empty()) return;
  for (const Mark& mark : marks_on_rim_of_pack(bounds, part)) {
    for (auto anchor = std::ranges::lower_bound(anchors, mark.at, {}, &Anchor::at);
         anchor != anchors.end() && anchor->at < mark.at + mark.length_cells; ++anchor) {
      part.shares.push_back({mark.patch, anchor->region, anchor->size});
    }
  }
}

// Of the sides that an unsettled patch reaches, it takes the one with the fewest cells between it
// and the rim of a pack. Strips get thicker as it goes, so a long way takes few merges.
Rect next_strip(const WeighedSummary& known, const Rect& start, const Rect& within) {
  std::vector<bool> is_sought(known.open.size());
  for (const Share& share : known.shares) is_sought[share.patch] = true;
  const Rect& rect = known.rect;
  const Side side = std::ranges::min(all_sides, {}, [&](Side each) {
    const bool is_reached = std::ranges::any_of(known.rims[each], [&](const RimRun& run) {
      return run.patch != no_patch && is_sought[run.patch];
    });
    return std::tuple(line_of(each, rect) == line_of(each, within), !is_reached,
                      cells_to_line(each, rect, pack_side));
  });
  const int64_t gone = std::abs(line_of(side, rect) - line_of(side, start));
  int64_t cells = cells_to_line(side, rect, block_side) + gone / 2 / block_side * block_side;
  if (gone < pack_side) cells = std::min(cells, cells_to_line(side, rect, pack_side));
  return intersect(strip_beyond(side, rect, cells), within);
}

}  // namespace patchcensus
