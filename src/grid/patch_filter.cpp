#include "grid/patch_filter.h"

namespace patchcensus {

void PatchFilter::make_gaps(const PatchBatch& batch, const CellSize& cell,
                            std::vector<uint32_t>& cells) const {
  cells.assign(batch.size, 0);
  if (!keeps_class(batch.code)) return;
  for (size_t i = 0; i < batch.size; ++i) {
    const Patch patch = batch.at(i);
    if (keeps_size(patch.area_cells, patch.size(), cell)) cells[i] = batch.cells[i];
  }
}

}  // namespace patchcensus
