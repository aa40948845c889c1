// Up to 256 rows of a patch table, as columns of packed bits. docs/formats.md gives the layout.
//
// A graph's patches come as columns already, by class and by falling size. So most blocks hold one
// class and nearly one size, and cost little more than the bits of their places.
#pragma once

#include <span>
#include <vector>

#include "census/packed_bits.h"
#include "grid/patch_batch.h"

namespace patchcensus {

inline constexpr size_t block_patches = max_packed_numbers;

// Each of a patch's seven sums is four words, and each word has a column. The narrow columns come
// first. The rest are zeros unless a sum needs more than 32 bits, or the table has true areas or
// cores, and a block leaves them out unless it needs them.
enum BlockColumn : size_t {
  code_column,
  row_column,
  col_column,
  cells_column,
  upright_column,
  level_column,
  narrow_columns,
  all_columns = cells_column + 28
};

// The rows that have not been written yet.
class OpenBlock {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool is_full() const { return size_ >= block_patches; }

  // Requires: it is not full.
  void add(const Patch& patch);

  // Takes the batch's first entries and returns their number. It may then hold more than a block.
  // Requires: it is not full, and the map is projected.
  [[nodiscard]] size_t add(const PatchBatch& batch);

  // Writes and forgets its first `count` rows. Requires: they are a whole block, or all it has.
  void write(Writer& out, size_t count);

 private:
  static constexpr size_t entries_in_a_step = 64;

  // A block, what the last step brings beyond it, and room for a vector to spill.
  using Column = std::array<uint32_t, block_patches + 2 * entries_in_a_step>;

  std::vector<Column> columns_ = std::vector<Column>(all_columns);
  size_t size_ = 0;
  uint64_t wide_ = 0;  // A bit for each column after the narrow ones that is not all zeros.
};

// Points into the reader's bytes.
class StoredBlock {
 public:
  StoredBlock(Reader& in, size_t count);

  // Requires: the reader was still ok, and `patches` has `count` elements.
  void expand(std::span<Patch> patches) const;

 private:
  uint64_t wide_;
  std::array<PackedBits, all_columns> columns_;
};

}  // namespace patchcensus
