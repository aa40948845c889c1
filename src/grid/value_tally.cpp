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
