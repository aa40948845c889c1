#include "grid/fill_standing.h"

#include <bit>
#include <cmath>

namespace patchcensus {

namespace {

constexpr double unlikely = 0.04;

double chance_of(double gap, double span, size_t count) {
  constexpr size_t most_counted = 64;  // Amounts thin out towards their ends.
  return std::pow(span / (span + gap), static_cast<double>(std::min(count, most_counted) - 1));
}

// From the back of sorted values: round limits, and then a few that stand very far from the rest.
// Two values always stay.
void drop_other_fill(std::vector<double>& values) {
  constexpr size_t most_fills = 8;
  while (values.size() > 2 && is_round_limit(values.back())) values.pop_back();
  for (size_t count = std::min(most_fills, values.size() / 2); count > 0; --count) {
    const size_t kept = values.size() - count;
    const double span = std::abs(values[kept - 1] - values.front());
    const double gap = std::abs(values[kept] - values[kept - 1]);
    if (kept >= 2 && gap > span / 2 && chance_of(gap, span, kept) < unlikely * unlikely) {
      return values.resize(kept);
    }
  }
}

}  // namespace

bool is_round_limit(double value) {
  const double size = std::abs(value);
  for (const int bits : {7, 8, 15, 16, 31, 32, 63}) {
    const double below = std::ldexp(1, bits) - size;
    if (below == 0 || below == 1 || (below == 2 && bits % 8 == 0)) return true;
  }
  for (int64_t nines = 99; nines < INT32_MAX; nines = 10 * nines + 9) {
    if (size == static_cast<double>(nines)) return true;
  }
  return size >= 1e19;
}

std::optional<Code> as_code(double value) {
  if (value < min_code || value > max_code || value != std::floor(value)) return std::nullopt;
  return static_cast<Code>(value);
}

Standing::Standing(double value, const ValueTally& all) : value_(value) {
  for (const auto& [other, cells] : all.cells()) {
    if (other != value) others_.push_back(other);
  }
  drop_other_fill(others_);
  std::ranges::reverse(others_);
  drop_other_fill(others_);
  std::ranges::reverse(others_);
}

double Standing::gap() const {
  if (others_.empty()) return INFINITY;
  return std::max({0.0, others_.front() - value_, value_ - others_.back()});
}

double Standing::span_of_others() const {
  return others_.empty() ? 0 : others_.back() - others_.front();
}

double Standing::chance() const {
  if (others_.size() < 2) return 1;
  if (value_ == 100 && is_among_amounts()) return 1;  // Percentages end there.
  double width = gap();
  if (width == 0 && is_among_amounts()) {
    const auto next = std::ranges::upper_bound(others_, value_);
    width = std::min(*next - value_, value_ - *std::prev(next));
  }
  return chance_of(width, span_of_others(), others_.size());
}

bool Standing::is_marker() const {
  return value_ == 0 || is_round_limit(value_) ||
         (value_ < 0 && (gap() > 0 || !is_among_amounts() || value_ == -1));
}

// For the next number of a count, the chance is at least 1/e.
bool Standing::leaves_a_gap() const {
  return chance() < 0.35 && !is_class_of_a_product();
}

bool Standing::is_apart() const {
  return chance() <= unlikely && !is_class_of_a_product();
}

bool Standing::is_far() const {
  return is_apart() && gap() > span_of_others() / (value_ == 0 ? 1 : 2);
}

bool Standing::goes_on_counting() const {
  return gap() <= 3 && !is_marker() && !is_among_amounts() && !is_apart() && as_code(value_) &&
         value_ != 9 && !std::has_single_bit(static_cast<uint32_t>(*as_code(value_) + 1));
}

bool Standing::is_remote() const {
  return gap() >= std::max(100.0, 1.5 * span_of_others()) &&
         (std::fmod(value_, 100) == 0 || !is_class_of_a_product());
}

bool Standing::is_sea() const {
  // Anyone numbers three classes so, and no product's coast has just those.
  if (others_ == std::vector<double>{1, 2, 3}) return false;
  // Only its forests, from 111 up, tell Copernicus's codes from WorldCover's in a fill of 200.
  return others_.size() >= 2 && (value_ != 200 || others_.back() > 100) &&
         is_sea_of_a_product(value_, others_);
}

// A short count, such as 1, 2, 4, is nobody's in particular.
std::vector<const KnownLegend*> Standing::products_of_others() const {
  std::vector<const KnownLegend*> products;
  if (others_.empty() || others_.back() <= 10) return products;
  if (others_.front() <= 2 &&
      others_.back() <= std::max(20.0, 1.25 * static_cast<double>(others_.size()))) {
    return products;
  }
  for (const KnownLegend& known : known_legends()) {
    const auto has = [&](double other) {
      return known.legend.contains(as_code(other).value_or(no_data));
    };
    if (std::ranges::all_of(others_, has)) products.push_back(&known);
  }
  return products;
}

bool Standing::is_class_of_a_product() const {
  return std::ranges::any_of(products_of_others(), [&](const KnownLegend* known) {
    return known->legend.contains(as_code(value_).value_or(no_data));
  });
}

const KnownLegend* Standing::product_that_lacks_it() const {
  const auto products = products_of_others();
  if (products.empty() || others_.size() < 2 || is_class_of_a_product() || is_sea()) return nullptr;
  // Two small codes fit by chance, and people number three classes 0, 50 and 100.
  const bool are_round =
      others_.back() == 2 * others_.front() && std::fmod(others_.back(), 10) == 0;
  if (others_.size() == 2 && (others_.back() <= 13 || are_round)) {
    return nullptr;
  }
  return std::ranges::min(products, {}, [](const auto* known) { return known->legend.size(); });
}

}  // namespace patchcensus
