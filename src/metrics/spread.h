#pragma once

#include <algorithm>

#include "metrics/exact.h"

namespace patchcensus {

// Of one patch metric over many patches.
struct Spread {
  Int128 sum = 0;
  WideSum area_weighted_sum;
  WideSum squares;
  Int128 least = Int128{1} << 126;
  Int128 most = -(Int128{1} << 126);

  // Counts `times` patches with this value, whose sizes add up to `size`.
  void add(Int128 value, uint64_t times, Uint128 size) {
    sum += value * times;
    area_weighted_sum.add_product(value, static_cast<Int128>(size));
    squares.add_product(value, value * times);
    least = std::min(least, value);
    most = std::max(most, value);
  }
  void operator+=(const Spread& other) {
    sum += other.sum;
    area_weighted_sum += other.area_weighted_sum;
    squares += other.squares;
    least = std::min(least, other.least);
    most = std::max(most, other.most);
  }
  bool operator==(const Spread&) const = default;
};

}  // namespace patchcensus
