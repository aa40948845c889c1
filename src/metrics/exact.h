// Arithmetic whose result cannot depend on the order of the terms, or on the machine.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>

#include "base/wide.h"

namespace patchcensus {

// A sum of products: an integer of 192 bits in two's complement, worth high * 2^64 + low.
struct WideSum {
  uint64_t low = 0;
  Uint128 high = 0;

  static WideSum of(Int128 value) {
    return {static_cast<uint64_t>(value), static_cast<Uint128>(value >> 64)};
  }
  void add_product(Int128 a, Int128 b) {
    const Uint128 a_low = static_cast<uint64_t>(a);
    const Uint128 lowest = a_low * static_cast<uint64_t>(b) + low;
    low = static_cast<uint64_t>(lowest);
    high += (lowest >> 64) + static_cast<Uint128>(a >> 64) * b + a_low * (b >> 64);
  }
  void operator+=(const WideSum& other) {
    low += other.low;
    high += other.high + (low < other.low ? 1 : 0);
  }
  bool operator==(const WideSum&) const = default;
};

// The nearest double, or of two the even one.
[[nodiscard]] double to_double(const WideSum& sum);

// n * Σxy - Σx * Σy, which is n² times the covariance. The subtraction is exact.
[[nodiscard]] double scaled_covariance(uint64_t n, const WideSum& xy, Int128 x, Int128 y);

// These two give what a cast would. Before AVX-512 no vector instruction converts 64 bits, so they
// do it in halves: added to 2^52, a whole number stands in the low bits of the double.
[[nodiscard, gnu::always_inline]] inline double as_double(uint64_t n) {
  const auto high = std::bit_cast<double>(n >> 32 | std::bit_cast<uint64_t>(0x1p84));
  const auto low = std::bit_cast<double>((n & UINT32_MAX) | std::bit_cast<uint64_t>(0x1p52));
  return high - (0x1p84 + 0x1p52) + low;
}

[[nodiscard, gnu::always_inline]] inline int64_t whole_part(double x) {
  const double whole = std::trunc(x);
  const double high = whole + 0x1.8p84;
  const double low = whole - (high - 0x1.8p84) + 0x1.8p52;
  return static_cast<int64_t>((std::bit_cast<uint64_t>(high) << 32) + std::bit_cast<uint64_t>(low) -
                              std::bit_cast<uint64_t>(0x1.8p52));
}

// The nearest whole number to value * scale.
[[nodiscard]] inline Int128 to_fixed_point(double value, double scale) {
  const double scaled = value * scale;
  if (std::abs(scaled) >= 0x1p52) return static_cast<Int128>(scaled);  // It is whole already.
  return static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
}

// The natural logarithm, to about one unit in the last place. The C library picks among versions
// of its own by processor, and they round differently. Requires: x is positive and normal.
//
// With x = m * 2^e and m near 1, ln m = 2 atanh(s) for s = (m - 1) / (m + 1), and |s| < 0.172.
[[nodiscard, gnu::always_inline]] inline double portable_log(double x) {
  const auto bits = std::bit_cast<int64_t>(x);
  const int64_t e = (bits - std::bit_cast<int64_t>(std::numbers::sqrt2 / 2)) >> 52;
  const auto m = std::bit_cast<double>(bits - (e << 52));
  const double s = (m - 1) / (m + 1);
  const double s2 = s * s;
  const double s4 = s2 * s2;
  const double odd = 1.0 / 3 + s4 * (1.0 / 7 + s4 * (1.0 / 11 + s4 * (1.0 / 15 + s4 * (1.0 / 19))));
  const double even =
      1.0 / 5 + s4 * (1.0 / 9 + s4 * (1.0 / 13 + s4 * (1.0 / 17 + s4 * (1.0 / 21))));
  return (std::bit_cast<double>(e + std::bit_cast<int64_t>(0x1.8p52)) - 0x1.8p52) *
             std::numbers::ln2 +
         2 * (s + s * (s2 * odd + s4 * even));
}

// The least perimeter, in faces, that so many cells can have.
[[nodiscard, gnu::always_inline]] inline uint64_t least_perimeter(uint64_t area_cells) {
  auto side = static_cast<uint64_t>(whole_part(std::sqrt(as_double(area_cells))));
  side -= side * side > area_cells ? 1 : 0;
  return 4 * side + (area_cells > side * side ? 2 : 0) + (area_cells > side * (side + 1) ? 2 : 0);
}

}  // namespace patchcensus
