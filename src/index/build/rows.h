// The sums of a patch, or of a part of one.
#pragma once

#include <cstdint>

#include "index/build/block_list.h"

namespace patchcensus::fold {

// A node, a closed patch or a term. All its arithmetic wraps round, since a term may be negative.
struct Row {
  uint32_t key = 0;  // A first cell, as in a PatchBatch; or for a term, its hub.
  uint32_t cells = 0;
  uint32_t half_faces = 0;
  uint32_t half_upright_faces = 0;
  uint64_t area = 0;  // These two only on a longitude/latitude map.
  uint64_t length = 0;

  // It adds the keys too, since two vector additions then do all. So `other` mostly has none.
  void add(const Row& other) {
    *this = {key + other.key,
             cells + other.cells,
             half_faces + other.half_faces,
             half_upright_faces + other.half_upright_faces,
             area + other.area,
             length + other.length};
  }
  [[nodiscard]] Row with_key(uint32_t other_key) const {
    return {other_key, cells, half_faces, half_upright_faces, area, length};
  }
  [[nodiscard]] Row negated() const {
    return {key, -cells, -half_faces, -half_upright_faces, -area, -length};
  }
  [[nodiscard]] bool is_zero() const {
    return (cells | half_faces | half_upright_faces | area | length) == 0;
  }
};

// Rows take most of the memory of building a fold, so only a map that has true sizes stores them.
class RowList {
 public:
  explicit RowList(bool on_ground) : on_ground_(on_ground) {}

  [[nodiscard]] size_t size() const { return counts_.size(); }
  [[nodiscard]] Row operator[](size_t i) const {
    const Counts counts = counts_[i];
    const TrueSizes sizes = on_ground_ ? sizes_[i] : TrueSizes{0, 0};
    return {counts.key, counts.cells, counts.half_faces, counts.half_upright_faces,
            sizes.area, sizes.length};
  }

  void push_back(const Row& row) {
    counts_.push_back({row.key, row.cells, row.half_faces, row.half_upright_faces});
    if (on_ground_) sizes_.push_back({row.area, row.length});
  }
  void clear() {
    counts_.clear();
    sizes_.clear();
  }

 private:
  struct Counts {
    uint32_t key, cells, half_faces, half_upright_faces;
  };
  struct TrueSizes {
    uint64_t area, length;
  };

  bool on_ground_;
  BlockList<Counts> counts_;
  BlockList<TrueSizes> sizes_;
};

}  // namespace patchcensus::fold
