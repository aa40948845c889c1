// Every cell of a file passes through here, so a whole vector is looked up at once in the set of
// the bytes that have been met. Only a vector with a new byte is gone through one by one.
#include "grid/cells.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "grid/bytes_in_use.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// `table` has a bit for each byte: in the entry of its low four bits, plus 16 from 128 on, the bit
// of its next three. Returns where the first vector with another byte begins, or `count`.
size_t skip_known_bytes(const uint8_t* bytes, size_t count, const uint8_t* table) {
#if HWY_TARGET == HWY_SCALAR
  (void)bytes, (void)count, (void)table;
  return 0;
#else
  const hn::CappedTag<uint8_t, 64> d;
  alignas(16) static constexpr std::array<uint8_t, 16> powers{1, 2, 4, 8, 16, 32, 64, 128,
                                                              1, 2, 4, 8, 16, 32, 64, 128};
  const auto low = hn::LoadDup128(d, table);
  const auto high = hn::LoadDup128(d, table + 16);
  const auto bits = hn::LoadDup128(d, powers.data());
  for (size_t i = 0; i < count; i += hn::Lanes(d)) {
    const auto cells = hn::LoadU(d, bytes + i);
    const auto entries = hn::And(cells, hn::Set(d, 0x0f));
    const auto known =
        hn::IfThenElse(hn::TestBit(cells, hn::Set(d, 0x80)), hn::TableLookupBytes(high, entries),
                       hn::TableLookupBytes(low, entries));
    if (!hn::AllTrue(d, hn::TestBit(known, hn::TableLookupBytes(bits, hn::ShiftRight<4>(cells)))))
      return i;
  }
  return count;
#endif
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(skip_known_bytes);  // NOLINT(readability-identifier-naming)

std::array<bool, 256> bytes_in_use(const Cells& cells, const Rect& rect) {
  std::array<bool, 256> used{};
  if (rect.empty()) return used;
  alignas(16) std::array<uint8_t, 32> table{};
  const auto skip = HWY_DYNAMIC_DISPATCH(skip_known_bytes);
  const int64_t rows = rect.cols == cells.rect().cols ? 1 : rect.rows;
  const size_t count = rect.cell_count() / rows;
  for (int64_t row = 0; row < rows; ++row) {
    const uint8_t* const bytes = cells.at(rect.col, rect.row + row);
    for (size_t i = 0; (i += skip(bytes + i, count - i, table.data())) < count;) {
      for (const size_t end = std::min<size_t>(i + 64, count); i < end; ++i) {
        used[bytes[i]] = true;
        table[(bytes[i] & 15) + (bytes[i] >> 7) * 16] |= 1 << (bytes[i] >> 4 & 7);
      }
    }
  }
  return used;
}

}  // namespace patchcensus
#endif
