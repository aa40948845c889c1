#include "index/chips/build_chips.h"

#include <memory>

#include "index/build/graph.h"
#include "index/chips/draft_chip.h"
#include "index/chips/pack_chips.h"

namespace patchcensus {
namespace {

// The class numbers of a strip, chip after chip. What lies beyond the map is no-data. The cells are
// read row by row, since the rows of one chip are 4 KiB apart, and compete for one set of the
// cache.
std::vector<uint8_t> cut_into_chips(const Cells& cells, int64_t row, const ClassNumbers& numbers) {
  const Rect strip = intersect({cells.rect().col, row, cells.rect().cols, chip_side}, cells.rect());
  std::vector<uint8_t> chips(divide_up(strip.cols, chip_side) * chip_cells);
  for (int64_t y = 0; y < strip.rows; ++y) {
    for (int64_t x = 0; x < strip.cols; x += chip_side) {
      const uint8_t* const bytes = cells.at(strip.col + x, row + y);
      std::transform(bytes, bytes + std::min<int64_t>(chip_side, strip.cols - x),
                     &chips[(x + y) * chip_side], [&](uint8_t byte) { return numbers[byte]; });
    }
  }
  return chips;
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
  const std::vector<uint8_t> chips = cut_into_chips(cells, row, numbers);
  for (size_t i = 0; i < chips.size() / chip_cells; ++i) {
    std::copy_n(&chips[i * chip_cells], chip_cells, drafter.cells());
    Writer out;
    write(out, drafter.draft(rows ? &*rows : nullptr));
    if (std::string bytes = out.take(); bytes != last) {
      last = std::move(bytes);
      strip += last;
    }
    offsets[i] = static_cast<uint32_t>(strip.size() - last.size());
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
