#include "metrics/exact.h"

#include <boost/multiprecision/cpp_int.hpp>

#include "metrics/spread.h"

namespace patchcensus {
namespace {

using Int512 = boost::multiprecision::int512_t;

// Shifts and additions would take a tenth of a small report's time.
Int512 widen(WideSum sum) {
  const bool is_negative = static_cast<Int128>(sum.high) < 0;
  if (is_negative) (sum = {~sum.low, ~sum.high}) += {.low = 1};
  const std::array words{sum.low, static_cast<uint64_t>(sum.high),
                         static_cast<uint64_t>(sum.high >> 64)};
  Int512 wide;
  import_bits(wide, words.data(), words.data() + words.size(), 0, /*msv_first=*/false);
  if (is_negative) wide.backend().negate();
  return wide;
}
Int512 widen(Int128 value) {
  return widen(WideSum::of(value));
}

}  // namespace

double to_double(const WideSum& sum) {
  return widen(sum).convert_to<double>();
}

double scaled_covariance(uint64_t n, const WideSum& xy, Int128 x, Int128 y) {
  return Int512{widen(xy) * n - widen(x) * widen(y)}.convert_to<double>();
}

void add_huge(Int128 value, Uint128 size, HugeSpreads& huge) {
  int shift = 16;
  while (value >> shift >= least_huge_value) shift += 16;
  huge[shift].add(value >> shift, 1, size);
}

Moments moments_of(uint64_t count, const Spread& spread, const HugeSpreads& huge) {
  Int512 sum = widen(spread.sum);
  Int512 weighted = widen(spread.area_weighted_sum);
  Int512 squares = widen(spread.squares);
  Int512 least = widen(spread.least);
  Int512 most = widen(spread.most);
  for (const auto& [shift, more] : huge) {
    const Int512 scale = Int512{1} << shift;
    sum += widen(more.sum) * scale;
    weighted += widen(more.area_weighted_sum) * scale;
    squares += widen(more.squares) * scale * scale;
    least = std::min<Int512>(least, widen(more.least) * scale);
    most = std::max<Int512>(most, widen(more.most) * scale);
  }
  return {sum.convert_to<double>(), weighted.convert_to<double>(),
          Int512{squares * count - sum * sum}.convert_to<double>(),
          Int512{most - least}.convert_to<double>()};
}

}  // namespace patchcensus
