// The chips of one pack as they are stored: a directory, and a section for each strip, which is a
// row of chips. A job reads and checks only the strips that its regions reach.
#pragma once

#include "grid/patch_batch.h"
#include "index/chips/chip.h"
#include "index/load.h"

namespace patchcensus {

inline constexpr size_t chips_along_pack = (1 << batch_side_bits) / chip_side;

// Keeps its memory from pack to pack.
class PackChips {
 public:
  // A strip begins with where in it each of its chips does.
  using Offsets = std::array<uint32_t, chips_along_pack>;

  // Both are false if the file is damaged, as is one that was built with another `identity`.
  // Opening loads no strip yet.
  [[nodiscard]] bool open(const ReadAt& read_at, uint64_t size_bytes, uint64_t identity,
                          const Rect& pack);
  [[nodiscard]] bool load_strips(const ReadAt& read_at, const Rect& touching);

  // Then the file only says so, and the cells are labeled.
  [[nodiscard]] bool is_noise() const { return codes_.size() == 1; }

  // For a pack that one code fills, and that has no files.
  void fill(const Rect& pack, Code code);

  [[nodiscard]] const Rect& rect() const { return rect_; }

  // By class number, so no_data comes first.
  [[nodiscard]] const std::vector<Code>& codes() const { return codes_; }

  // From the start of the chip whose first cell is here. Empty if there is none, or it is not
  // loaded.
  [[nodiscard]] std::string_view bytes_at(int64_t col, int64_t row) const;

 private:
  struct Section {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    uint64_t checksum = 0;
  };

  Rect rect_;
  std::vector<Code> codes_;
  std::array<std::string_view, chips_along_pack> strips_;
  std::vector<Section> sections_;  // Of the strips.
  std::vector<char> bytes_;        // The file, but only the strips that have been loaded.
};

// The file. `codes` are as PackChips gives them. An empty strip stands for the one before it.
[[nodiscard]] std::string encode_chips(uint64_t identity, const std::vector<Code>& codes,
                                       const std::vector<std::string>& strips);

}  // namespace patchcensus
