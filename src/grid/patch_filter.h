// Which patches go into a job's tables. The metrics always count all of them.
#pragma once

#include <set>

#include "grid/cell_size.h"
#include "grid/patch_batch.h"

namespace patchcensus {

struct PatchFilter {
  double min_area_ha = 0;
  uint64_t min_cells = 0;
  std::set<Code> classes;  // After the reclass. Empty for all.

  [[nodiscard]] bool keeps_all() const {
    return min_area_ha == 0 && min_cells <= 1 && classes.empty();
  }
  [[nodiscard]] bool keeps_class(Code code) const {
    return classes.empty() ? code != background_code : classes.contains(code);
  }
  // `size` is as Patch::size counts it.
  [[nodiscard]] bool keeps_size(uint64_t cells, Uint128 size, const CellSize& cell) const {
    return cells >= min_cells &&
           (min_area_ha == 0 || is_at_least(area_ha(cell, size), min_area_ha));
  }
  [[nodiscard]] bool keeps(const Patch& patch, const CellSize& cell) const {
    return keeps_size(patch.area_cells, patch.size(), cell) && keeps_class(patch.code);
  }

  // Sets `cells` to the batch's own, but with gaps for the patches that it does not keep.
  void make_gaps(const PatchBatch& batch, const CellSize& cell, std::vector<uint32_t>& cells) const;
};

}  // namespace patchcensus
