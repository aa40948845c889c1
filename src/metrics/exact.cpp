#include "metrics/exact.h"

#include <boost/multiprecision/cpp_int.hpp>

namespace patchcensus {
namespace {

using Int512 = boost::multiprecision::int512_t;

Int512 widen(Uint128 value) {
  return (Int512{static_cast<uint64_t>(value >> 64)} << 64) + static_cast<uint64_t>(value);
}
Int512 widen(Int128 value) {
  const auto bits = static_cast<Uint128>(value);
  return value < 0 ? Int512{-widen(0 - bits)} : widen(bits);
}
Int512 widen(const WideSum& sum) {
  return widen(static_cast<Int128>(sum.high)) * (Int512{1} << 64) + sum.low;
}

}  // namespace

double to_double(const WideSum& sum) {
  return widen(sum).convert_to<double>();
}

double scaled_covariance(uint64_t n, const WideSum& xy, Int128 x, Int128 y) {
  return Int512{widen(xy) * n - widen(x) * widen(y)}.convert_to<double>();
}

}  // namespace patchcensus
