// The chips of one pack as they are stored: a directory, and a section for each strip, which is a
// row of chips. A job reads and checks only the strips that its regions reach.
#pragma once

#include "chips/chip.h"
#include "graph/sections.h"
#include "grid/patch_batch.h"

namespace patchcensus {

inline constexpr size_t chips_along_pack = (1 << batch_side_bits) / chip_side;

// Keeps its memory from pack to pack.
class PackChips {
 public:
  // A strip begins with where in it each of its chips does.
  using Offsets = std::array<uint32_t, chips_along_pack>;

  // These two fail with a phrase that can follow the object's name. Opening loads no strip yet.
  [[nodiscard]] Result<> open(const ReadAt& read_at, const GraphEntry& entry, const Rect& pack);
  [[nodiscard]] Result<> load_strips(const ReadAt& read_at, const Rect& touching);

  // For a pack that one code fills, and that has no objects.
  void fill(const Rect& pack, Code code);

  [[nodiscard]] const Rect& rect() const { return rect_; }

  // By class number, so no_data comes first.
  [[nodiscard]] const std::vector<Code>& codes() const { return codes_; }

  // From the start of the chip whose first cell is here. Empty if there is none, or it is not
  // loaded.
  [[nodiscard]] std::string_view bytes_at(int64_t col, int64_t row) const;

 private:
  Rect rect_;
  std::vector<Code> codes_;
  std::array<std::string_view, chips_along_pack> strips_;
  std::vector<Section> sections_;  // Of the strips.
  std::vector<char> bytes_;        // The object, but only the strips that have been loaded.
};

// `codes` as PackChips gives them. An empty strip stands for the one before it.
[[nodiscard]] std::string encode_chip_directory(const std::vector<Code>& codes,
                                                const std::vector<std::string>& strips);

}  // namespace patchcensus
