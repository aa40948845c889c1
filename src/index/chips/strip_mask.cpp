#include "index/chips/strip_mask.h"

namespace patchcensus {
namespace {

constexpr uint64_t all_bits = ~uint64_t{0};

}  // namespace

void StripMask::lay(std::span<const RowSpan> spans, const Rect& strip) {
  const size_t chips = strip.cols / chip_side;
  std::fill_n(full_rows_.begin(), chips + 1, 0);
  cut_chips_ = 0;
  for (const RowSpan& span : spans) {
    const size_t row = span.row - strip.row;
    const size_t begin = span.col - strip.col;
    const size_t end = span.end_col - strip.col;
    const uint64_t from_begin = all_bits << begin % chip_side;
    const uint64_t before_end = ~(all_bits << end % chip_side);
    if (begin / chip_side == end / chip_side) {
      cover_partly(begin / chip_side, row, from_begin & before_end);
      continue;
    }
    if (from_begin != all_bits) cover_partly(begin / chip_side, row, from_begin);
    if (before_end != 0) cover_partly(end / chip_side, row, before_end);

    // Marks where the row's full chips begin and end. The loop below fills in between.
    full_rows_[(begin + chip_side - 1) / chip_side] ^= uint64_t{1} << row;
    full_rows_[end / chip_side] ^= uint64_t{1} << row;
  }
  for (size_t chip = 1; chip < chips; ++chip) full_rows_[chip] ^= full_rows_[chip - 1];
}

void StripMask::cover_partly(size_t chip, size_t row, uint64_t cells) {
  if ((cut_chips_ >> chip & 1) == 0) part_rows_[chip] = {};
  cut_chips_ |= uint64_t{1} << chip;
  part_rows_[chip][row] |= cells;
}

Coverage StripMask::coverage_of(size_t chip) const {
  if (full_rows_[chip] == all_bits) return Coverage::all;
  return full_rows_[chip] == 0 && (cut_chips_ >> chip & 1) == 0 ? Coverage::none : Coverage::some;
}

ChipMask StripMask::mask_of(size_t chip) const {
  ChipMask mask = (cut_chips_ >> chip & 1) != 0 ? part_rows_[chip] : ChipMask{};
  for (size_t row = 0; row < chip_side; ++row) mask[row] |= 0 - (full_rows_[chip] >> row & 1);
  return mask;
}

}  // namespace patchcensus
