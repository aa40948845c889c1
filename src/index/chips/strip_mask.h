// A region's spans of cells, as the chips of one strip see them.
#pragma once

#include "grid/row_span.h"
#include "index/chips/pack_chips.h"
#include "index/chips/scan_chip.h"

namespace patchcensus {

class StripMask {
 public:
  // Time follows the spans and the chips, not the cells.
  // Requires: `strip` is one chip high and at most a pack wide, and `spans` lie within it.
  void lay(std::span<const RowSpan> spans, const Rect& strip);

  // Chips are counted from the strip's west.
  [[nodiscard]] Coverage coverage_of(size_t chip) const;
  [[nodiscard]] ChipMask mask_of(size_t chip) const;

 private:
  void cover_partly(size_t chip, size_t row, uint64_t cells);

  std::array<uint64_t, chips_along_pack + 1> full_rows_{};  // A bit for each row, for each chip.
  uint64_t cut_chips_ = 0;  // A bit for each chip with a row that is partly covered.
  std::array<ChipMask, chips_along_pack> part_rows_{};  // Meant only for those.
};

}  // namespace patchcensus
