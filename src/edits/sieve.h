// A minimum mapping unit: the patches of the whole map that are smaller are replaced.
//
// Each tile is labeled. A small piece on its rim may belong to a large patch, so it is followed
// into the cells beyond, until it ends or is large enough. So no tiling can change a cell's fate.
#pragma once

#include "grid/patch_at.h"
#include "grid/reclass.h"
#include "grid/source.h"

namespace patchcensus {

inline constexpr uint64_t max_unit_cells = 100'000;

struct Sieve {
  double unit_ha = 0;  // One of these two is zero.
  uint64_t unit_cells = 0;
  Connectivity rule = Connectivity::eight;
  Reclass reclass;  // It is applied first, so the reader must not apply it again.

  // Without one, a small patch takes the class of its largest neighbour, and of equals the first on
  // the map. If that is small too, it takes what that takes. If it never comes to a large one, it
  // stays.
  std::optional<Code> fill = no_data;

  [[nodiscard]] bool is_small(const Patch& patch, const CellSize& cell) const {
    return is_class(patch.code) &&
           (patch.area_cells < unit_cells || !is_at_least(area_ha(cell, patch), unit_ha));
  }
};

// `patches` are those of the reclassed map. They are needed only without a fill.
[[nodiscard]] std::shared_ptr<const CellSource> sieved(std::shared_ptr<const CellSource> map,
                                                       Sieve sieve, WithPatches patches = nullptr);

}  // namespace patchcensus
