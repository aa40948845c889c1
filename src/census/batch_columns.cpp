#include "census/batch_columns.h"

// Compiled once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/batch_columns.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/chosen_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

// Copies a vector's worth of entries from `at` to the columns at `end`, and returns their new end.
template <class Tag>
HWY_INLINE size_t copy_vector(Tag d, const PatchBatch& batch, size_t at,
                              const std::array<uint32_t*, narrow_columns>& columns, size_t end) {
  const auto each = [&](int64_t value) { return hn::Set(d, static_cast<uint32_t>(value)); };
  const auto cells = hn::LoadU(d, batch.cells + at);
  const auto is_patch = hn::Ne(cells, hn::Zero(d));
  const auto store = [&](BlockColumn column, auto numbers) {
    store_chosen(d, numbers, is_patch, columns[column] + end);
  };
  const auto first = hn::LoadU(d, batch.first + at);
  const auto upright = hn::LoadU(d, batch.half_upright_faces + at);
  const auto faces = hn::LoadU(d, batch.half_faces + at);
  hn::StoreU(each(batch.code - min_code), d, columns[code_column] + end);
  store(row_column, hn::Add(hn::ShiftRight<batch_side_bits>(first), each(row_of(batch.origin))));
  store(col_column,
        hn::Add(hn::And(first, each((1 << batch_side_bits) - 1)), each(col_of(batch.origin))));
  store(cells_column, cells);
  store(upright_column, upright);
  store(level_column, hn::Sub(faces, upright));
  return end + hn::CountTrue(d, is_patch);
}

}  // namespace

size_t copy_on_target(const PatchBatch& shared_batch, size_t count,
                      const std::array<uint32_t*, narrow_columns>& shared_columns) {
  const PatchBatch batch = shared_batch;  // Copies, which no store can change.
  const auto columns = shared_columns;
  const hn::ScalableTag<uint32_t> d;
  size_t at = 0;
  size_t end = 0;
  for (; at + hn::Lanes(d) <= count; at += hn::Lanes(d)) {
    end = copy_vector(d, batch, at, columns, end);
  }
  for (; at < count; ++at) end = copy_vector(hn::CappedTag<uint32_t, 1>(), batch, at, columns, end);
  return end;
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(copy_on_target);  // NOLINT(readability-identifier-naming)

size_t copy_to_columns(const PatchBatch& batch, size_t count,
                       const std::array<uint32_t*, narrow_columns>& columns) {
  return HWY_DYNAMIC_DISPATCH(copy_on_target)(batch, count, columns);
}

}  // namespace patchcensus
#endif
