#include "label/regroup.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "label/regroup.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A byte shuffle looks up sixteen values, so the table goes by rows of sixteen, and only the rows
// that change anything are visited. It may run into the slack after the last cell.
void translate_on_target(uint8_t* bytes, size_t count, const uint8_t* table,
                         const std::vector<uint8_t>& changed_rows) {
#if HWY_TARGET == HWY_SCALAR
  (void)changed_rows;
  for (size_t i = 0; i < count; ++i) bytes[i] = table[bytes[i]];
#else
  const hn::CappedTag<uint8_t, 64> d;
  for (size_t i = 0; i < count; i += hn::Lanes(d)) {
    auto cells = hn::LoadU(d, bytes + i);
    const auto rows = hn::And(cells, hn::Set(d, 0xf0));
    const auto columns = hn::And(cells, hn::Set(d, 0x0f));
    for (const uint8_t row : changed_rows) {
      const auto found = hn::TableLookupBytes(hn::LoadDup128(d, table + row), columns);
      cells = hn::IfThenElse(hn::Eq(rows, hn::Set(d, row)), found, cells);
    }
    hn::StoreU(cells, d, bytes + i);
  }
#endif
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(translate_on_target);  // NOLINT(readability-identifier-naming)

void regroup(Cells& cells, const Reclass& reclass) {
  Palette& palette = cells.palette;
  for (Code& code : palette) code = reclassed(reclass, code);

  std::array<uint8_t, no_data - background_code + 1>
      first_byte;  // Set only for the palette's codes.
  for (size_t byte = palette.size(); byte-- > 0;) {
    first_byte[palette[byte] - background_code] = static_cast<uint8_t>(byte);
  }
  alignas(16) std::array<uint8_t, 256> table{};
  std::vector<uint8_t> changed_rows;
  for (size_t byte = 0; byte < palette.size(); ++byte) {
    // No-data may keep several bytes, as its patches are thrown away.
    const size_t first =
        palette[byte] == no_data ? byte : first_byte[palette[byte] - background_code];
    table[byte] = static_cast<uint8_t>(first);
    const auto row = static_cast<uint8_t>(byte & 0xf0);
    if (first != byte && (changed_rows.empty() || changed_rows.back() != row)) {
      changed_rows.push_back(row);
    }
  }
  if (changed_rows.empty()) return;
  const auto translate = HWY_DYNAMIC_DISPATCH(translate_on_target);
  translate(cells.data(), cells.rect().cell_count(), table.data(), changed_rows);
}

}  // namespace patchcensus
#endif
