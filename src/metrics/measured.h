// The measures of many patches as columns, and their exact sums in vector code.
//
// No vector instruction gives all 128 bits of a product. So each number is cut into limbs of 21
// bits, whose products are small enough to be added without a carry until the list ends.
#pragma once

#include "metrics/totals.h"

namespace patchcensus {

inline constexpr int64_t limb_limit = 1 << 21;
inline constexpr int64_t times_limit = 1 << 10;  // A limb times this fits 32 bits with a sign.

struct Measured {
  static constexpr size_t capacity = 256;  // Keeps the columns in the nearest cache.

  size_t count = 0;
  alignas(64) int64_t cells[capacity];
  int64_t faces[capacity];
  int64_t times[capacity];  // Below times_limit.
  int64_t values[patch_metric_count][capacity];
  int64_t ln_area[capacity];
  int64_t ln_perimeter[capacity];
  int64_t root_area[capacity];
};

// Leaves in `totals` the very bits that ClassTotals::add would. It is faster if `small`, which
// promises that all cells, faces, areas and perimeters are below limb_limit.
// Requires: no entry stands for more than 2^31 cells.
void add_measured(Measured& list, bool small, ClassTotals& totals);

}  // namespace patchcensus
