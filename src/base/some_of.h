// A list that is short enough for a sentence.
#pragma once

#include <fmt/ranges.h>
#include <string>
#include <vector>

namespace patchcensus {

// Such as "1, 2, 3", or the first ten and then "and 40 more".
template <class Item>
[[nodiscard]] std::string some_of(const std::vector<Item>& items) {
  constexpr size_t most = 10;
  if (items.size() <= most) return fmt::format("{}", fmt::join(items, ", "));
  return fmt::format("{} and {} more", fmt::join(items.begin(), items.begin() + most, ", "),
                     items.size() - most);
}

}  // namespace patchcensus
