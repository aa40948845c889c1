// A map of classes that was resampled by averaging, under rules with a range.
//
// `41..43` may list three classes or bound an amount, so a fraction alone shows nothing. But such a
// map passes from one level whole number to another by a slope of fractions:
//
//     21 21 27.7 34.3 41 41
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>

#include "grid/reclass.h"

namespace patchcensus {

// Whether a range lies between two whole numbers, and no `<` or fraction says that it is of
// amounts.
[[nodiscard]] inline bool may_list_classes(const Reclass& reclass) {
  const auto is_of_amounts = [](const Reclass::Range& range) {
    return range.excludes_high || range.low != std::floor(range.low) ||
           range.high != std::floor(range.high);
  };
  const auto is_closed = [](const Reclass::Range& range) {
    return std::isfinite(range.low) && std::isfinite(range.high);
  };
  return std::ranges::none_of(reclass.ranges, is_of_amounts) &&
         std::ranges::any_of(reclass.ranges, is_closed);
}

// The first fraction on such a slope for which `matters(first, fraction, last)` holds. All three
// are places in the row, and the outer two are the slope's ends.
template <class Value, class Matters>
[[nodiscard]] std::optional<size_t> find_slope(std::span<const Value> row, const Matters& matters) {
  const auto is_whole = [&](size_t i) { return row[i] == std::floor(row[i]); };
  for (size_t first = 1; first + 3 < row.size(); ++first) {
    if (row[first] != row[first - 1] || row[first] == row[first + 1] || !is_whole(first)) continue;
    const bool rises = row[first + 1] > row[first];
    const auto goes_on = [&](size_t i) {
      return rises ? row[i + 1] > row[i] : row[i + 1] < row[i];
    };
    size_t last = first;
    while (last + 1 < row.size() && goes_on(last)) ++last;
    if (last + 1 == row.size() || row[last] != row[last + 1] || !is_whole(last)) continue;
    for (size_t i = first + 1; i < last; ++i) {
      if (!is_whole(i) && matters(first, i, last)) return i;
    }
  }
  return std::nullopt;
}

}  // namespace patchcensus
