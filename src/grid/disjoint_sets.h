// Union-find in which a set's root is its lowest member. Number things in row-major order, and the
// root of a patch is the piece that holds its first cell.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace patchcensus {

class DisjointSets {
 public:
  // Two members, and an ancestor of each that is most likely its root.
  struct Pair {
    uint32_t a, b, above_a, above_b;
  };

  [[gnu::always_inline]] void reset(size_t members) {
    parent_.resize(std::max(parent_.size(), members));
    uint32_t* const parent = parent_.data();
    for (uint32_t i = 0, size = members; i < size; ++i) parent[i] = i;
  }

  [[nodiscard]] uint32_t find(uint32_t member) {
    while (parent_[member] != member) member = parent_[member] = parent_[parent_[member]];
    return member;
  }

  void unite(uint32_t a, uint32_t b) {
    a = find(a);
    b = find(b);
    parent_[std::max(a, b)] = std::min(a, b);
  }

  // The same as unite(a, b) in two steps, for long lists of pairs. Two steps up reach nearly every
  // root without a branch, and a caller can look up several pairs before it unites any.
  [[nodiscard]] Pair look_up(uint32_t a, uint32_t b) const {
    return {a, b, parent_[parent_[a]], parent_[parent_[b]]};
  }
  [[gnu::always_inline]] void unite(Pair pair) {
    uint32_t x = pair.above_a;
    uint32_t y = pair.above_b;
    if (((parent_[x] ^ x) | (parent_[y] ^ y)) != 0) [[unlikely]] {
      x = find(x);
      y = find(y);
    }
    const uint32_t root = x < y ? x : y;
    const uint32_t other_root = x ^ y ^ root;
    parent_[other_root] = parent_[pair.a] = parent_[pair.b] = root;
  }

  [[nodiscard]] uint32_t root_of(uint32_t member) const {
    while (parent_[member] != member) member = parent_[member];
    return member;
  }

  // A lower member of the same set, or `member` itself for a root. So one ascending pass can
  // number all the sets without a find.
  [[nodiscard]] uint32_t parent(uint32_t member) const { return parent_[member]; }

  // For loops over all members. Whoever sets a parent keeps it at or below its member.
  [[nodiscard]] uint32_t* parents() { return parent_.data(); }

 private:
  std::vector<uint32_t> parent_;
};

}  // namespace patchcensus
