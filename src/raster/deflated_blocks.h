// Holds to their checksums the deflated blocks of a TIFF that libtiff decodes. deflate.h says why.
// The same goes for blocks of zstd that have a checksum, as those of our own maps do.
#pragma once

#include <tiffio.h>
#include <atomic>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace patchcensus {

// Whether a file that starts with these bytes is a TIFF.
[[nodiscard]] bool starts_as_tiff(std::string_view start);

// Of the image that `tiff` is at.
[[nodiscard]] bool is_deflated(TIFF* tiff);
[[nodiscard]] bool is_zstd(TIFF* tiff);

// The most that one of its blocks may inflate to. Some writers pad the last strip.
[[nodiscard]] uint64_t room_for_block_bytes(TIFF* tiff);

// Inflates one block in pieces, and keeps none. Requires: is_deflated(tiff) or is_zstd(tiff).
[[nodiscard]] Result<> check_block(TIFF* tiff, uint32_t index);

// For a block that fits in memory. It reads only the start of one that has no checksum.
// Requires: is_zstd(tiff).
[[nodiscard]] bool zstd_block_passes(TIFF* tiff, uint32_t index);

// The blocks of all of a file's images: its pages, masks and overviews.
class DeflatedBlocks {
 public:
  explicit DeflatedBlocks(std::string path);  // A file that is no TIFF has none.

  // Checks the blocks that a read of `bytes` has touched, unless they have passed before. Many
  // threads may call these at once.
  [[nodiscard]] Result<> check_read(uint64_t offset, std::string_view bytes);
  [[nodiscard]] Result<> check_all();

  struct Block {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    uint64_t room_bytes = 0;
    bool is_zstd = false;
  };

 private:
  std::string path_;
  std::vector<Block> blocks_;  // By offset.
  std::vector<std::atomic<bool>> has_passed_;
};

}  // namespace patchcensus
