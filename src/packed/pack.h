// One pack's blocks as a stored object. docs/internals/formats.md gives the layout.
//
//     B B B B      The blocks on the pack's border come first, and are sealed by themselves. Core
//     B . . B      areas need a margin from the neighbouring packs. A worker that does not own a
//     B B B B      neighbour fetches only this first part of it, which is under a quarter.
#pragma once

#include "packed/block.h"
#include "packed/manifest.h"

namespace patchcensus {

struct EncodedPack {
  std::string bytes;
  PackEntry entry;
};

// Requires: `blocks` are all those of `pack`, in row-major order.
[[nodiscard]] EncodedPack encode_pack(const Rect& pack, const std::vector<EncodedBlock>& blocks);

// Whether reading `part` of the pack needs more than the blocks on its border.
[[nodiscard]] bool needs_interior(const Rect& pack, const Rect& part);

// Lets a reader take one block from a pack's file, and check it.
struct BlockPlace {
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  uint64_t checksum = 0;
};
using PackTable = std::vector<BlockPlace>;  // By number_of_block.

// A bucket has each pack's table beside it, unless the pack is so small that it is read whole.
[[nodiscard]] inline bool gets_a_table(const PackEntry& pack) {
  return pack.size_bytes >= 128 << 10;
}
inline constexpr const char* table_ending = ".table";  // After the pack's own name.

[[nodiscard]] std::string encode_table(const PackTable& table, const PackEntry& pack);
[[nodiscard]] Result<PackTable> decode_table(std::string_view bytes, const Rect& rect,
                                             const PackEntry& pack);

// A pack in memory, or only its border. It keeps its memory from pack to pack.
class Pack {
 public:
  // To be filled with the whole object or its border part, before a call to open().
  std::string bytes;

  // Checks the bytes. An error's message is a phrase that can follow the object's name.
  [[nodiscard]] Result<> open(const Rect& rect, const PackEntry& entry);

  [[nodiscard]] bool has_interior() const { return has_interior_; }

  // By number_of_block. A block that is not held is empty.
  [[nodiscard]] std::string_view block(size_t number) const { return blocks_[number]; }
  [[nodiscard]] PackTable table() const;

 private:
  bool has_interior_ = false;
  std::vector<std::string_view> blocks_;  // In row-major order.
};

}  // namespace patchcensus
