// The stored form of cells: a block of up to 256 x 256 as runs. docs/internals/formats.md gives the
// layout.
//
//     F F F W      Rows follow one another, so a run may go on into the next row. The runs' classes
//     W W F F      (F, W, F) and their lengths (3, 3, 2) are two lists, each compressed alone.
//
// That is a third smaller than the cells under zstd, and decodes four times as fast.
#pragma once

#include <string>
#include <vector>

#include "grid/cells.h"
#include "grid/reclass.h"

namespace patchcensus {

inline constexpr int64_t block_side = 256;

// The blocks that `rect` touches, in row-major order and cut to `rect`.
[[nodiscard]] inline std::vector<Rect> blocks_of(const Rect& rect) {
  return tiles_of(rect, {block_side, block_side});
}

// Where the block with this corner comes in blocks_of(pack).
[[nodiscard]] inline size_t number_of_block(const Rect& pack, const Rect& block) {
  return (block.row - pack.row) / block_side * divide_up(pack.cols, block_side) +
         (block.col - pack.col) / block_side;
}

struct EncodedBlock {
  std::string bytes;
  std::vector<Code> codes;         // Those that occur, no_data too.
  uint64_t estimated_patches = 0;  // As in PackEntry.
};

// Requires: `block` lies within `cells`.
[[nodiscard]] EncodedBlock encode_block(const Cells& cells, const Rect& block);

// A block whose runs are decompressed when they are first needed. After that, threads can share it.
struct BlockRuns {
  std::vector<Code> codes;
  size_t count = 0;  // There are no runs if there is one code.
  std::array<std::string_view, 2> compressed;
  mutable bool is_decompressed = false;
  mutable std::vector<uint8_t> classes;  // Indexes into `codes`.
  mutable std::vector<uint8_t> lengths;  // Less one.
};

// Any number if `bytes` are not a block.
[[nodiscard]] size_t runs_in_block(std::string_view bytes);

// False if `bytes` are not a block of that size. Requires: they outlive the use of `runs`.
[[nodiscard]] bool open_block(std::string_view bytes, const Rect& block, BlockRuns& runs);

// False if the runs are malformed.
[[nodiscard]] bool decompress_runs(const BlockRuns& runs, const Rect& block);

// Fills one rectangle of cells from blocks, and gives each class that it meets a byte of its own.
// It applies the reclass to runs, which is much quicker than a pass over the cells afterwards.
class BlockDecoder {
 public:
  // Requires: `reclass` outlives the decoder.
  BlockDecoder(const Rect& rect, Cells& target, const Reclass& reclass);

  // Copies what `block` and the target share. False if its runs are malformed, or if the target
  // then has too many codes.
  [[nodiscard]] bool add(const BlockRuns& runs, const Rect& block);

  // The same for a rectangle that one code fills.
  [[nodiscard]] bool fill(Code code, const Rect& rect);

 private:
  [[nodiscard]] size_t byte_for(Code code);  // 256 if there is none left.

  Cells& target_;
  const Reclass& reclass_;
  size_t codes_ = 0;
};

}  // namespace patchcensus
