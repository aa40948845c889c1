#include "metrics/value_histogram.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>
#include <utility>

namespace patchcensus {
namespace {

// The last bits of a double are zero in all but large values, and steps between doubles that are
// near each other are small. So a step is written without its zero bits, after their number.
uint64_t sortable_key(double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  return bits >> 63 != 0 ? ~bits : bits | uint64_t{1} << 63;
}

double value_of_key(uint64_t key) {
  return std::bit_cast<double>(key >> 63 != 0 ? key ^ uint64_t{1} << 63 : ~key);
}

void write_step(Writer& out, uint64_t step) {
  const int zero_bytes = std::countr_zero(step) / 8;
  out.wide_number(Uint128{step >> 8 * zero_bytes} << 3 | zero_bytes);
}

uint64_t read_step(Reader& in) {
  const Uint128 both = in.wide_number();
  return static_cast<uint64_t>(both >> 3) << 8 * static_cast<int>(both & 7);
}

}  // namespace

void ValueHistogram::add(std::span<CountedValue> values) {
  boost::sort::pdqsort_branchless(values.begin(), values.end(),
                                  [](const auto& a, const auto& b) { return a.value < b.value; });
  ValueHistogram more;
  more.bounds_.reserve(values.size());
  for (const auto& [value, times] : values) {
    if (more.bounds_.empty() || more.bounds_.back().value != value) more.bounds_.push_back({value});
    more.bounds_.back().up = more.bounds_.back().down += times;
  }
  if (bounds_.empty()) std::swap(*this, more);
  *this += more;
}

void ValueHistogram::operator+=(const ValueHistogram& other) {
  if (other.bounds_.empty()) return;
  std::vector<Bound> both;
  both.reserve(size() + other.size());
  auto own = bounds_.begin();
  for (const Bound& bound : other.bounds_) {
    while (own != bounds_.end() && own->value < bound.value) both.push_back(*own++);
    both.push_back(bound);
    if (own == bounds_.end() || own->value != bound.value) continue;
    both.back().down += own->down;
    both.back().up += own++->up;
  }
  both.insert(both.end(), own, bounds_.end());
  bounds_ = std::move(both);
}

void ValueHistogram::thin(size_t most_bounds) {
  most_bounds = std::max(most_bounds, least_bounds);
  if (size() <= most_bounds) return;
  const size_t around = most_bounds / 4;
  const size_t middle =
      std::clamp(place_of_rank(count() / 2, &Bound::down), around, size() - around);
  // A later pass heaps most values on the two ends, which would make the first guess too coarse.
  const uint64_t inside = count() - bounds_.front().up - bounds_.back().down;
  for (uint64_t most_between = inside / most_bounds;; most_between += most_between / 2 + 1) {
    std::vector<Bound> kept = thinned(middle - around, middle + around - 1, most_between);
    if (kept.size() > most_bounds) continue;
    bounds_ = std::move(kept);
    return;
  }
}

void ValueHistogram::thin_tails() {
  if (size() <= least_bounds) return;
  const uint64_t all = count();
  bounds_ = thinned(place_of_rank(all / 6, &Bound::down),
                    place_of_rank(all - 1 - all / 6, &Bound::up), all / 128);
}

// Keeps the two ends, and the bounds between those places. It drops each other one, if at most
// `most_between` values may then lie strictly between its neighbours.
std::vector<ValueHistogram::Bound> ValueHistogram::thinned(size_t first_kept, size_t last_kept,
                                                           uint64_t most_between) const {
  std::vector<Bound> kept{bounds_.front()};
  uint64_t between = kept[0].down - kept[0].up;  // The last bound kept, and the one in hand.
  uint64_t rounded_up = 0;                       // To the bounds dropped since.
  for (size_t i = 1; i < size(); ++i) {
    const Bound& bound = bounds_[i];
    between += bound.down;
    rounded_up += bound.up;
    if (between <= most_between && (i < first_kept || i > last_kept) && i + 1 < size()) {
      kept.back().down += bound.down;
    } else {
      between -= rounded_up;
      kept.push_back({bound.value, bound.down, std::exchange(rounded_up, 0)});
    }
  }
  return kept;
}

uint64_t ValueHistogram::count() const {
  uint64_t count = 0;
  for (const Bound& bound : bounds_) count += bound.down;
  return count;
}

size_t ValueHistogram::place_of_rank(uint64_t rank, uint64_t Bound::* rounded) const {
  size_t place = 0;
  while (rank >= bounds_[place].*rounded) rank -= bounds_[place++].*rounded;
  return place;
}

ValueRange ValueHistogram::range_of_rank(uint64_t rank) const {
  return {bounds_[place_of_rank(rank, &Bound::down)].value,
          bounds_[place_of_rank(rank, &Bound::up)].value};
}

void write(Writer& out, const ValueHistogram& histogram) {
  out.number(histogram.size());
  uint64_t last = 0;
  for (const auto& [value, down, up] : histogram.bounds_) {
    const uint64_t key = sortable_key(value);
    write_step(out, key - std::exchange(last, key));
    out.number(2 * down + (up != down ? 1 : 0));
    if (up != down) out.number(up);
  }
}

ValueHistogram read_value_histogram(Reader& in) {
  constexpr uint64_t most_values = uint64_t{1} << 56;  // So that many can be added.
  ValueHistogram histogram;
  uint64_t key = 0;
  uint64_t all_down = 0;
  uint64_t all_up = 0;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const double value = value_of_key(key += read_step(in));
    const uint64_t flagged = in.number_up_to(2 * (most_values - all_down));
    const uint64_t down = flagged / 2;
    const uint64_t up = flagged % 2 == 1 ? in.number_up_to(most_values) : down;
    all_down += down;
    all_up += up;
    in.require(std::isfinite(value) && down > 0 && up > 0 && all_up <= all_down &&
               (histogram.size() == 0 || histogram.bounds_.back().value < value));
    histogram.bounds_.push_back({value, down, up});
  }
  return in.require(in.ok() && all_up == all_down) ? histogram : ValueHistogram();
}

}  // namespace patchcensus
