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

// Makes and joins halos, and finds the nearest neighbours in a tile or across a seam. The bands are
// left for link_search.h.
class NeighbourSearch {
 public:
  // `nearest` has an element for each entry, which the search improves.
  NeighbourSearch(const MeasureContext& job, const MeasureNeeds& needs, std::span<Nearest> nearest)
      : job_(job), needs_(needs), nearest_(nearest) {}

  // `runs` are all of the tile's, by class and in row-major order.
  [[nodiscard]] Halo search_tile(const std::map<Code, LabelledRuns>& runs, const Rect& tile) const;

  // The halos have the entries' new numbers. `rect` is the two rectangles together.
  [[nodiscard]] Halo search_seam(Halo first, const Halo& second, const Rect& first_rect,
                                 const Rect& rect) const;

  // What is left of the halo is its bands and links.
  [[nodiscard]] Halo search_antimeridian(Halo whole) const;

 private:
  void improve_within(const LabelledRuns& runs, const Rect& tile) const;
  void improve(const LabelledRuns& from, const LabelledRuns& to) const;
  void improve_from_all_sides(const Halo& from, const Halo& to, const Rect& from_rect,
                              const Rect& to_rect) const;
  void improve_across(const Halo& first, const Halo& second, Side side) const;
  void trim(Halo& halo, const Rect& rect) const;

  const MeasureContext& job_;
  const MeasureNeeds& needs_;
  std::span<Nearest> nearest_;
};

void write(Writer& out, const Halo& halo);
[[nodiscard]] Halo read_halo(Reader& in, const Rect& rect, size_t entries);

}  // namespace patchcensus
