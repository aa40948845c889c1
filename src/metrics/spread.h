#pragma once

#include <algorithm>
#include <map>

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

// A Spread holds 2^46 values below this: their squares then stay under 2^190, and their products
// with sizes, which add up to less than 2^94, under 2^166. A planet at 10 m has 2^43 cells.
inline constexpr Int128 least_huge_value = Int128{1} << 72;

// Larger values, by the number of bits that each was shifted down to fit. They come from doubles,
// so those bits are zero and nothing is lost.
using HugeSpreads = std::map<int, Spread>;
inline constexpr int most_huge_shift = 64;

void add_huge(Int128 value, Uint128 size, HugeSpreads& huge);

// Of all the values together.
struct Moments {
  double sum = 0;
  double area_weighted_sum = 0;
  double scaled_variance = 0;  // As scaled_covariance gives it.
  double range = 0;
};
[[nodiscard]] Moments moments_of(uint64_t count, const Spread& spread, const HugeSpreads& huge);

}  // namespace patchcensus
