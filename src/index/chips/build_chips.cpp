#include "index/chips/build_chips.h"

#include <memory>

#include "index/build/graph.h"
#include "index/chips/draft_chip.h"
#include "index/chips/pack_chips.h"

namespace patchcensus {
namespace {

// What lies beyond the map is no-data.
void copy_chip(const Cells& cells, const Rect& chip, const ClassNumbers& numbers, uint8_t* out) {
  const Rect within = intersect(chip, cells.rect());
  if (within != chip) std::fill_n(out, chip_cells, 0);
  for (int64_t row = within.row; row < within.end_row(); ++row, out += chip_side) {
    const uint8_t* const bytes = cells.at(within.col, row);
    std::transform(bytes, bytes + within.cols, out, [&](uint8_t byte) { return numbers[byte]; });
  }
}

// Chips that are alike and side by side, as in an ocean, are stored once.
std::string build_strip(const Cells& cells, int64_t row, const ClassNumbers& numbers,
                        const Ground* ground, ChipDrafter& drafter) {
  const Rect& pack = cells.rect();
  std::optional<StripGround> rows;
  if (ground != nullptr) rows.emplace(*ground, row, pack.end_row());
  PackChips::Offsets offsets{};
  std::string strip(sizeof offsets, '\0');
  std::string last;
  size_t i = 0;
  for (int64_t col = pack.col; col < pack.end_col(); col += chip_side) {
    copy_chip(cells, {col, row, chip_side, chip_side}, numbers, drafter.cells());
    Writer out;
    write(out, drafter.draft(rows ? &*rows : nullptr));
    if (std::string bytes = out.take(); bytes != last) {
      last = std::move(bytes);
      strip += last;
    }
    offsets[i++] = static_cast<uint32_t>(strip.size() - last.size());
  }
  std::memcpy(strip.data(), offsets.data(), sizeof offsets);
  return strip;
}

}  // namespace

std::string build_chips(const Cells& cells, const MapInfo& map, uint64_t identity) {
  std::vector<Code> codes{no_data};
  if (fold::has_too_many_runs(cells)) return encode_chips(identity, codes, {});
  ClassNumbers numbers{};
  for (size_t byte = 0; byte < numbers.size(); ++byte) {
    if (cells.palette[byte] == no_data) continue;
    numbers[byte] = static_cast<uint8_t>(codes.size());
    codes.push_back(cells.palette[byte]);
  }
  const auto drafter = std::make_unique<ChipDrafter>(codes.size());
  std::vector<std::string> strips;
  std::string last;
  for (int64_t row = cells.rect().row; row < cells.rect().end_row(); row += chip_side) {
    std::string strip = build_strip(cells, row, numbers, map.ground.get(), *drafter);
    strips.push_back(strip == last ? "" : strip);
    last = std::move(strip);
  }
  return encode_chips(identity, codes, strips);
}

}  // namespace patchcensus
