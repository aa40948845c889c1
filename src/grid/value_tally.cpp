#include "grid/value_tally.h"

#include <algorithm>
#include <vector>

namespace patchcensus {

void ValueTally::add(double value, uint64_t cells) {
  constexpr size_t most_values = 1024;
  cells_[value + 0.0] += cells;  // The sum makes 0 of -0.
  if (cells_.size() > most_values) thin_out();
}

void ValueTally::add(const ValueTally& other) {
  for (const auto& [value, cells] : other.cells_) add(value, cells);
}

// A tally that has been thinned out still has more values than are listed here.
SourceValues ValueTally::as_recorded() const {
  const auto is_code = [](double value) {
    return value >= min_code && value <= max_code && value == std::floor(value);
  };
  SourceValues all;
  for (const auto& [value, cells] : cells_) all.values.push_back(value);
  if (all.values.size() <= max_classes + 1 && std::ranges::all_of(all.values, is_code)) return all;
  // A rule's end is rounded for cells of 32-bit floats, so 0.7 also covers their 0.69999999.
  const auto widened = [&](double end, double direction) {
    constexpr double most = std::numeric_limits<double>::max();
    const double step = is_code(end) ? 0 : std::min(std::abs(end), most) * 0x1p-23;
    return std::clamp(end + direction * step, -most, most);
  };
  return {{widened(all.values.front(), -1), widened(all.values.back(), 1)}, /*is_range=*/true};
}

void ValueTally::thin_out() {
  constexpr int at_each_end = 16;
  constexpr size_t commonest = 256;
  using Entry = std::pair<double, uint64_t>;
  std::vector<Entry> inner(std::next(cells_.begin(), at_each_end),
                           std::prev(cells_.end(), at_each_end));
  low_ = inner.front().first;
  high_ = inner.back().first;
  std::ranges::sort(inner, std::greater(),
                    [](const Entry& each) { return std::pair(each.second, -each.first); });
  for (size_t i = commonest; i < inner.size(); ++i) cells_.erase(inner[i].first);
}

}  // namespace patchcensus
