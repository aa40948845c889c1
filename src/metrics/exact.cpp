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

// Ties go to the even one. Boost's own conversion rounds differently from one version to another.
double nearest_double(const Int512& value) {
  if (value == 0) return 0;
  const Int512 size = abs(value);
  const int dropped = std::max(0, static_cast<int>(msb(size)) - 63);
  // The cast rounds off 11 more bits. A 1 in the last of them keeps a near tie from being one.
  const bool drops_a_one = static_cast<int>(lsb(size)) < dropped;
  const uint64_t top = Int512{size >> dropped}.convert_to<uint64_t>() | (drops_a_one ? 1U : 0U);
  return value.sign() * std::ldexp(static_cast<double>(top), dropped);
}

}  // namespace

double to_double(const WideSum& sum) {
  return nearest_double(widen(sum));
}

double scaled_covariance(uint64_t n, const WideSum& xy, Int128 x, Int128 y) {
  return nearest_double(widen(xy) * n - widen(x) * widen(y));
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
  return {nearest_double(sum), nearest_double(weighted),
          nearest_double(squares * count - sum * sum), nearest_double(most - least)};
}

}  // namespace patchcensus
