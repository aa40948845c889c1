// An index for regions: the map as squares of 64 x 64 cells, each with a small graph of its own.
//
//     +--+--+--+--+      A pack's fold cannot say where its nodes lie, so a border that cuts the
//     |  | /|##|##|      pack makes it useless. A chip that lies within a region (#) gives its
//     +--+/-+--+--+      graph, one outside gives nothing, and only those that the border cuts
//     |  /##|##|##|      are labeled from their cells. So cells cost by the length of the border,
//     +--+--+--+--+      not by the area within it.
//
// docs/internals/formats.md gives the layout. Classes are numbers into the pack's list, where 0 is
// no-data.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace patchcensus {

inline constexpr uint32_t chip_side = 64;
inline constexpr uint32_t chip_cells = chip_side * chip_side;

// A chip that is closer to noise than this has no graph, and is always labeled from its cells.
inline constexpr uint32_t max_chip_nodes = 1 << 10;

// A chip is read in whole words and whole rims, so this many bytes after it must be readable.
inline constexpr size_t chip_slack_bytes = chip_side * sizeof(uint16_t);

// A 4-way patch within the chip. Node 0 stands for all its no-data.
struct ChipNode {
  uint16_t first = 0;  // Row * 64 + column.
  uint8_t class_number = 0;
  std::array<uint8_t, 3> sums{};  // Low bytes of its cells, faces / 2 and upright faces / 2.
};

// The faces between two classes, and how many of the chip's links, in turn, are theirs.
struct ChipPair {
  uint8_t low = 0;
  uint8_t high = 0;  // The same, for the corners within a class.
  uint16_t level_faces = 0;
  uint16_t upright_faces = 0;
  uint16_t face_links = 0;
  uint16_t corner_links = 0;  // These come last.
};

// Two nodes that touch. If they share more faces than one link holds, they have several.
struct ChipLink {
  static constexpr uint32_t max_faces = 63;

  uint32_t a : 10 = 0;
  uint32_t b : 10 = 0;
  uint32_t level_faces : 6 = 0;
  uint32_t upright_faces : 6 = 0;
};

// Items that lie in stored bytes, at any alignment.
template <class Item>
class Unaligned {
 public:
  Unaligned() = default;
  Unaligned(Reader& in, size_t count) : bytes_(in.raw(count * sizeof(Item))) {}

  [[nodiscard]] size_t size() const { return bytes_.size() / sizeof(Item); }
  [[nodiscard]] Item operator[](size_t i) const { return read<Item>(i); }

  // Whatever begins where item i does. Requires: if it is longer, there is slack after the list.
  template <class T>
  [[nodiscard]] T read(size_t i) const {
    T value;
    std::memcpy(&value, bytes_.data() + i * sizeof(Item), sizeof value);
    return value;
  }

 private:
  std::string_view bytes_;
};

// What a true area or length differs by from one with every cell as large as in the chip's first
// row. That is small, so each takes only as many bytes as the greatest in its list.
class Corrections {
 public:
  Corrections() = default;
  Corrections(Reader& in, size_t count);

  // To be added, with wrapping.
  [[nodiscard]] uint64_t operator[](size_t i) const {
    int64_t word = 0;
    std::memcpy(&word, bytes_.data() + i * width_bytes_, sizeof word);
    return static_cast<uint64_t>(word >> (64 - 8 * width_bytes_));
  }

 private:
  size_t width_bytes_ = 0;
  std::string_view bytes_;
};

// The lists of a chip, as `List`s of their items. One class fills a chip that has only `classes`.
template <template <class> class List, class CorrectionList>
struct ChipLists {
  List<uint8_t> classes;
  List<uint8_t> runs;  // In one row-major stream: index into `classes` << length_bits | length - 1.

  List<ChipNode> nodes;
  List<std::array<uint8_t, 3>> high_bytes;  // Of the sums of the first nodes.
  std::array<uint64_t, 4> rim_starts{};     // By Side: a bit for each cell that starts a run.
  List<uint16_t> rim_nodes;                 // For those runs, side by side.
  List<ChipPair> pairs;
  List<ChipLink> links;

  // Only on a longitude/latitude map.
  CorrectionList node_areas;
  CorrectionList node_lengths;
  CorrectionList pair_lengths;
  CorrectionList link_lengths;
};

template <class Item>
using Drafted = std::vector<Item>;
using ChipDraft = ChipLists<Drafted, std::vector<uint64_t>>;
using Chip = ChipLists<Unaligned, Corrections>;

// The bits of a run's byte that its class leaves for its length.
[[nodiscard]] constexpr int length_bits(size_t classes) {
  return std::min(6, 8 - static_cast<int>(std::bit_width(classes - 1)));
}

void write(Writer& out, const ChipDraft& chip);

// Points `chip` into `bytes`, which begin with a chip. False if they do not.
[[nodiscard]] bool read_chip(std::string_view bytes, bool on_ground, Chip& chip);

}  // namespace patchcensus
