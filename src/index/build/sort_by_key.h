#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace patchcensus {

// A stable counting sort, for keys below `keys`. Returns where the items of each key end.
template <class Item, class Key>
std::vector<uint32_t> sort_by_key(std::vector<Item>& items, size_t keys, Key key_of) {
  std::vector<uint32_t> ends(keys + 1);
  for (const Item& item : items) ++ends[key_of(item) + 1];
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  std::vector<Item> sorted(items.size());
  for (const Item& item : items) sorted[ends[key_of(item)]++] = item;
  items = std::move(sorted);
  return ends;
}

}  // namespace patchcensus
