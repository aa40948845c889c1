#include "census/patch_block.h"

#include <utility>

#include "census/batch_columns.h"

namespace patchcensus {
namespace {

// In the order of the format. Their lowest words come first, then their second words, and so on.
constexpr size_t sum_count = 7;
using Sums = std::array<Uint128, sum_count>;
static_assert(cells_column + 4 * sum_count == all_columns);

Sums sums_of(const Patch& patch) {
  return {patch.area_cells,
          patch.upright_faces / 2,
          (patch.perimeter_faces - patch.upright_faces) / 2,
          patch.cores,
          patch.core_size,
          patch.ground_area,
          patch.ground_length};
}

void set_sums(const Sums& sums, Patch& patch) {
  patch.area_cells = static_cast<uint64_t>(sums[0]);
  patch.upright_faces = static_cast<uint64_t>(2 * sums[1]);
  patch.perimeter_faces = static_cast<uint64_t>(2 * (sums[1] + sums[2]));
  patch.cores = static_cast<uint64_t>(sums[3]);
  patch.core_size = sums[4];
  patch.ground_area = sums[5];
  patch.ground_length = sums[6];
}

bool is_narrow(const Sums& sums) {
  return ((sums[0] | sums[1] | sums[2]) >> 32 | sums[3] | sums[4] | sums[5] | sums[6]) == 0;
}

void for_each_wide_column(uint64_t wide, auto visit) {
  for (; wide != 0; wide &= wide - 1) visit(narrow_columns + std::countr_zero(wide));
}

}  // namespace

void OpenBlock::add(const Patch& patch) {
  const size_t at = size_++;
  const Sums sums = sums_of(patch);
  columns_[code_column][at] = static_cast<uint32_t>(patch.code - min_code);
  columns_[row_column][at] = static_cast<uint32_t>(row_of(patch.first));
  columns_[col_column][at] = static_cast<uint32_t>(col_of(patch.first));
  for (size_t i = 0; cells_column + i < narrow_columns; ++i) {
    columns_[cells_column + i][at] = static_cast<uint32_t>(sums[i]);
  }
  for (size_t i = 0; !is_narrow(sums) && i < sum_count; ++i) {
    size_t column = cells_column + i;
    for (Uint128 rest = sums[i]; rest != 0; rest >>= 32, column += sum_count) {
      columns_[column][at] = static_cast<uint32_t>(rest);
      wide_ |= uint64_t{1} << column >> narrow_columns;
    }
  }
}

size_t OpenBlock::add(const PatchBatch& batch) {
  std::array<uint32_t*, narrow_columns> ends{};
  for (size_t i = 0; i < ends.size(); ++i) ends[i] = &columns_[i][size_];
  const size_t steps = (block_patches - size_ + entries_in_a_step - 1) / entries_in_a_step;
  const size_t entries = std::min(batch.size, steps * entries_in_a_step);
  size_ += copy_to_columns(batch, entries, ends);
  return entries;
}

void OpenBlock::write(Writer& out, size_t count) {
  out.number(wide_);
  size_ -= count;
  for (size_t i = 0; i < narrow_columns; ++i) {
    write_packed_bits(out, columns_[i].data(), count);
    std::copy_n(&columns_[i][count], size_, columns_[i].data());
  }
  for_each_wide_column(std::exchange(wide_, 0), [&](size_t i) {
    write_packed_bits(out, columns_[i].data(), count);
    std::fill_n(columns_[i].data(), count, 0);
  });
}

StoredBlock::StoredBlock(Reader& in, size_t count)
    : wide_(in.number_up_to((1 << (all_columns - narrow_columns)) - 1)) {
  for (size_t i = 0; i < narrow_columns; ++i) columns_[i] = {in, count};
  for_each_wide_column(wide_, [&](size_t i) { columns_[i] = {in, count}; });
}

void StoredBlock::expand(std::span<Patch> patches) const {
  std::array<std::array<uint32_t, block_patches>, all_columns> columns;
  for (size_t i = 0; i < narrow_columns; ++i) columns_[i].expand(columns[i]);
  for_each_wide_column(wide_, [&](size_t i) { columns_[i].expand(columns[i]); });
  for (size_t at = 0; at < patches.size(); ++at) {
    Patch& patch = patches[at];
    patch.code = static_cast<Code>(int64_t{columns[code_column][at]} + min_code);
    patch.first = place_of(columns[col_column][at], columns[row_column][at]);
    set_sums({columns[cells_column][at], columns[upright_column][at], columns[level_column][at]},
             patch);
  }
  for (size_t at = 0; wide_ != 0 && at < patches.size(); ++at) {
    Sums sums = sums_of(patches[at]);
    for_each_wide_column(wide_, [&](size_t i) {
      const size_t word = i - cells_column;
      sums[word % sum_count] |= Uint128{columns[i][at]} << 32 * (word / sum_count);
    });
    set_sums(sums, patches[at]);
  }
}

}  // namespace patchcensus
