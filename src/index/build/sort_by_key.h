#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace patchcensus::fold {

// The numbers of some items, in the order of their keys.
struct SortedByKey {
  [[nodiscard]] std::span<const uint32_t> with_key(size_t key) const {
    return {order.data() + begins[key], order.data() + begins[key + 1]};
  }

  std::vector<uint32_t> order;
  std::vector<uint32_t> begins;
};

// A stable counting sort of the numbers below `count`, for keys below `keys`.
SortedByKey sort_by_key(size_t count, size_t keys, auto key_of) {
  SortedByKey sorted{std::vector<uint32_t>(count), std::vector<uint32_t>(keys + 2)};
  auto& [order, begins] = sorted;
  for (uint32_t i = 0; i < count; ++i) ++begins[key_of(i) + 2];
  std::partial_sum(begins.begin(), begins.end(), begins.begin());
  for (uint32_t i = 0; i < count; ++i) order[begins[key_of(i) + 1]++] = i;
  return sorted;
}

}  // namespace patchcensus::fold
