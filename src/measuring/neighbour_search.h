// Makes and joins halos, and finds the nearest neighbours in a tile or across a seam. The bands are
// left for link_search.h.
#pragma once

#include "measuring/halo.h"
#include "measuring/hiding.h"
#include "measuring/measure_set.h"

namespace patchcensus {

class NeighbourSearch {
 public:
  // `nearest` has an element for each entry, which the search improves.
  NeighbourSearch(const MeasureSet& measures, std::span<Nearest> nearest)
      : job_(measures.context()),
        hiding_(job_),
        names_nearest_(measures.names_nearest()),
        nearest_(nearest) {}

  // Here the last piece of each patch stands for its entry. The halo has no bands.
  [[nodiscard]] Halo search_tile(const TilePieces& pieces) const;

  // The halos have the entries' new numbers. `rect` is the two rectangles together.
  [[nodiscard]] Halo search_seam(Halo first, const Halo& second, const Rect& first_rect,
                                 const Rect& rect) const;

  // What is left of the halo is its bands and links.
  [[nodiscard]] Halo search_antimeridian(Halo whole) const;

 private:
  void improve(const LabelledRuns& from, const LabelledRuns& to) const;
  void improve_from_all_sides(const Halo& from, const Halo& to, const Rect& from_rect,
                              const Rect& to_rect) const;
  void improve_across(const Halo& first, const Halo& second, Side side) const;
  void trim(Halo& halo, const Rect& rect) const;
  void trim(LabelledRuns& outermost, Side side, const Rect& rect) const;

  const MeasureContext& job_;
  Hiding hiding_;
  bool names_nearest_;
  std::span<Nearest> nearest_;
};

}  // namespace patchcensus
