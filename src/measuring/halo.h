// The labelled halo: the cells of a rectangle that patches outside it may be near to, each with its
// patch's final name. It climbs the tree with the summary, and two halos meet at each seam.
//
//     F . . f . | . . g      For patches within a radius, it is the band of that width along the
//     F F . . . | . . .      rim. For the nearest patch at any distance, it is each class's
//     . . . . . | . g g      outermost cell in each row and column: f here hides the F beside it.
//
// A hidden cell p never matters. For any q beyond the seam, the cell r that hides p is nearer to
// both p and q than they are to each other. Whichever patch r is in, both then have a better pair.
// On a flat map the same holds for most deep cells, which cells to both sides of them hide
// together. On a longitude/latitude map it is not quite true, and hidden_runs.h keeps the rest.
#pragma once

#include "measuring/hidden_runs.h"
#include "measuring/links.h"

namespace patchcensus {

struct Halo {
  // In row-major order. Classes that are compared with each other share the key no_data.
  std::map<Code, LabelledRuns> bands;
  std::vector<PatchLink> links;  // Those that more cells may yet shorten.

  // For each class and side, from west to east or from north to south.
  std::map<Code, std::array<LabelledRuns, 4>> outermost;
  std::map<Code, HiddenRuns> hidden;  // Only for classes that have outermost runs.

  [[nodiscard]] bool empty() const { return bands.empty() && links.empty() && outermost.empty(); }

  // Gives each entry its new number, which is no_patch for a patch that is finished.
  void renumber(std::span<const uint32_t> number_of_entry);
};

// Whether no cell outside `rect` lies within that distance of `box`.
[[nodiscard]] bool is_out_of_reach(const Rect& box, double squared, const Rect& rect,
                                   const MeasureContext& job);

void write(Writer& out, const Halo& halo);
[[nodiscard]] Halo read_halo(Reader& in, const Rect& rect, size_t entries);

}  // namespace patchcensus
