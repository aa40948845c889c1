// Highway compiles this file once for each instruction set, and picks one at run time.
#include "packed/block.h"

#include <span>

#include "base/compression.h"
#include "grid/grid_bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "packed/block.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/masks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

// Longer runs are cut up, so that decoding needs no branch on a run's length.
constexpr size_t longest_run = 64;

// Lists each run's byte and its length less one, and returns the number of runs.
// Requires: `cells` can be read from one byte before the first to 64 bytes after the last.
size_t list_runs(const uint8_t* cells, size_t count, uint8_t* bytes, uint8_t* lengths) {
  size_t runs = 0;
  size_t start = 0;
  const auto end_run = [&](size_t end) {
    bytes[runs] = cells[start];
    lengths[runs++] = static_cast<uint8_t>(end - start - 1);
    start = end;
  };
  for (size_t base = 1; base <= count; base += 64) {
    uint64_t ends = ~equal_bits(cells + base, cells + base - 1);
    if (const size_t last = count - base; last < 64) {
      ends = (ends | uint64_t{1} << last) & ~uint64_t{0} >> (63 - last);
    }
    if (base + std::countr_zero(ends) - start > longest_run) end_run(start + longest_run);
    for (; ends != 0; ends &= ends - 1) end_run(base + std::countr_zero(ends));
  }
  return runs;
}

// Counts the runs, below the first row, that have no cell of their own class directly above them.
// Each patch begins with such a run, but so does each bump on a large patch's outline. Multiplying
// by their share of all runs discounts the bumps. journal/bursts.md compares other estimates.
size_t estimate_patches(const uint8_t* cells, size_t cols, const uint8_t* lengths, size_t runs) {
  size_t tops = 0;
  for (size_t run = 0, at = 0; run < runs; at += lengths[run++] + 1) {
    if (at < cols) continue;
    tops += equal_bits(cells + at, cells + at - cols) << (63 - lengths[run]) == 0 ? 1 : 0;
  }
  return tops * tops / runs;
}

size_t count_cells(const uint8_t* lengths, size_t runs) {
  uint32_t cells = runs;
  for (size_t run = 0; run < runs; ++run) cells += lengths[run] % longest_run;
  return cells;
}

// Turns runs into cells, a band of rows at a time.
//
// To write each run's cells would take a wide store that straddles two cache lines, and half of all
// runs are shorter than five cells. So a run only marks by how much the byte changes where it
// starts, and the marks are then added up, eight cells to a word. Exclusive or serves as the sum.
class RunExpander {
 public:
  static constexpr size_t band_cells = 8192;  // It fits in a core's first cache.

  RunExpander(const BlockRuns& runs, const uint8_t* byte_of_class)
      : classes_(runs.classes.data()), lengths_(runs.lengths.data()), runs_(runs.count) {
    for (size_t i = 0; i < runs.codes.size(); ++i) eight_of_class_[i] = byte_of_class[i] * ones;
  }

  // Requires: the runs have the cells from `first` to `end`, which follow those of the last call.
  HWY_INLINE void mark(size_t first, size_t end) {
    skip_to(first);
    std::memset(changes_, 0, end - first + 8);
    std::memcpy(before_word_, &eight_, 8);
    uint64_t last = eight_;
    size_t run = run_;
    size_t at = at_ - first;
    for (; at < end - first; at += lengths_[run++] % longest_run + 1) {
      const uint64_t eight = eight_of_class_[classes_[run]];
      changes_[at] = static_cast<uint8_t>(eight ^ last);
      std::memcpy(&before_word_[at / 8 + 1], &eight, 8);
      last = eight;
    }
    std::tie(run_, at_, eight_) = std::tuple(run, at + first, last);
  }

  // Writes so many words of eight cells, counting from the band's first.
  HWY_INLINE void add_up(size_t first_word, size_t words, uint8_t* HWY_RESTRICT cells) const {
    for (size_t i = 0; i < words; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, &changes_[8 * (first_word + i)], 8);
      word ^= before_word_[first_word + i];
      word ^= word << 8;
      word ^= word << 16;
      word ^= word << 32;
      std::memcpy(cells + 8 * i, &word, 8);
    }
  }

 private:
  static constexpr uint64_t ones = 0x0101010101010101;
  static_assert(longest_run <= 8 * 8 && std::endian::native == std::endian::little);

  HWY_INLINE void skip_to(size_t cell) {
    constexpr size_t stride = 64;
    for (; at_ < cell && run_ + stride <= runs_; run_ += stride) {
      const size_t cells = count_cells(lengths_ + run_, stride);
      if (at_ + cells >= cell) break;
      at_ += cells;
    }
    for (; at_ < cell; at_ += lengths_[run_++] % longest_run + 1) {
      eight_ = eight_of_class_[classes_[run_]];
    }
  }

  const uint8_t* classes_;
  const uint8_t* lengths_;
  size_t runs_;
  size_t run_ = 0;      // The next one,
  size_t at_ = 0;       // and its first cell.
  uint64_t eight_ = 0;  // Eight copies of the byte of the run before it.
  std::array<uint64_t, 256> eight_of_class_{};
  HWY_ALIGN uint8_t changes_[band_cells + 8];
  uint8_t before_word_[band_cells / 8 + 16];  // The byte of the cell before each word.
};

// Writes the part of `block` that the target has.
void expand_runs(const BlockRuns& runs, const uint8_t* byte_of_class, const Rect& block,
                 Cells& target) {
  constexpr int64_t band_rows = RunExpander::band_cells / block_side;
  const Rect shared = intersect(block, target.rect());
  const int64_t stride = target.rect().cols;
  RunExpander expander(runs, byte_of_class);
  for (int64_t row = shared.row; row < shared.end_row(); row += band_rows) {
    const int64_t rows = std::min(band_rows, shared.end_row() - row);
    expander.mark((row - block.row) * block.cols, (row + rows - block.row) * block.cols);
    uint8_t* const corner = target.at(shared.col, row);
    if (shared.cols == block_side) {
      for (int64_t y = 0; y < rows; ++y) {
        expander.add_up(y * block_side / 8, block_side / 8, corner + y * stride);
      }
      continue;
    }
    HWY_ALIGN uint8_t band[RunExpander::band_cells];
    expander.add_up(0, divide_up(rows * block.cols, 8), band);
    for (int64_t y = 0; y < rows; ++y) {
      std::memcpy(corner + y * stride, band + y * block.cols + shared.col - block.col, shared.cols);
    }
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {
namespace {

HWY_EXPORT(list_runs);         // NOLINT(readability-identifier-naming)
HWY_EXPORT(estimate_patches);  // NOLINT(readability-identifier-naming)
HWY_EXPORT(count_cells);       // NOLINT(readability-identifier-naming)
HWY_EXPORT(expand_runs);       // NOLINT(readability-identifier-naming)

// One block's cells with no gap between the rows, and its runs.
struct Scratch {
  Cells cells;
  std::vector<uint8_t> classes = std::vector<uint8_t>(block_side * block_side);
  std::vector<uint8_t> lengths = std::vector<uint8_t>(block_side * block_side);
};

Scratch& scratch_for(const Rect& block) {
  thread_local Scratch scratch;
  scratch.cells.reset(block);
  return scratch;
}

void copy_cells(const Cells& from, const Rect& rect, Cells& to) {
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    std::copy_n(from.at(rect.col, row), rect.cols, to.at(rect.col, row));
  }
}

// Nearly all the gain is from coding common bytes in few bits. Only long repeats are worth finding.
std::string_view compress(const std::vector<uint8_t>& list, size_t count) {
  thread_local Compressor compressor(/*level=*/1, {{ZSTD_c_minMatch, 7}, {ZSTD_c_hashLog, 6}});
  return compressor.compress(list.data(), count);
}

bool decompress_runs(BlockRuns& runs, const Rect& block) {
  if (runs.is_decompressed) return true;
  runs.classes.resize(runs.count);
  runs.lengths.resize(runs.count);
  runs.is_decompressed =
      decompress(runs.compressed[0], runs.classes.data(), runs.count) &&
      decompress(runs.compressed[1], runs.lengths.data(), runs.count) &&
      HWY_DYNAMIC_DISPATCH(count_cells)(runs.lengths.data(), runs.count) == block.cell_count();
  return runs.is_decompressed;
}

}  // namespace

EncodedBlock encode_block(const Cells& cells, const Rect& block) {
  auto& [own, classes, lengths] = scratch_for(block);
  copy_cells(cells, block, own);
  const size_t runs = HWY_DYNAMIC_DISPATCH(list_runs)(own.data(), block.cell_count(),
                                                      classes.data(), lengths.data());
  std::array<bool, 256> is_used{};
  for (size_t run = 0; run < runs; ++run) is_used[classes[run]] = true;
  std::vector<Code> codes;
  std::array<uint8_t, 256> class_of_byte{};
  for (size_t byte = 0; byte < is_used.size(); ++byte) {
    if (!is_used[byte]) continue;
    class_of_byte[byte] = std::ranges::find(codes, cells.palette[byte]) - codes.begin();
    if (class_of_byte[byte] == codes.size()) codes.push_back(cells.palette[byte]);
  }
  for (size_t run = 0; run < runs; ++run) classes[run] = class_of_byte[classes[run]];

  Writer out;
  out.number(codes.size());
  for (const Code code : codes) write_code(out, code);
  if (codes.size() > 1) {
    out.number(runs);
    out.text(compress(classes, runs));
    out.text(compress(lengths, runs));
  }
  return {out.take(), std::move(codes),
          HWY_DYNAMIC_DISPATCH(estimate_patches)(own.data(), block.cols, lengths.data(), runs)};
}

bool open_block(std::string_view bytes, const Rect& block, BlockRuns& runs) {
  Reader in(bytes);
  runs.is_decompressed = false;
  runs.codes.resize(in.number_up_to(256));
  for (Code& code : runs.codes) code = read_code(in);
  if (runs.codes.size() > 1) {
    runs.count = in.number_up_to(block.cell_count());
    for (std::string_view& list : runs.compressed) list = in.text();
  }
  return in.finished() && !runs.codes.empty();
}

BlockDecoder::BlockDecoder(const Rect& rect, Cells& target, const Reclass& reclass)
    : target_(target), reclass_(reclass) {
  target_.reset(rect);
  target_.palette.fill(no_data);
}

bool BlockDecoder::add(BlockRuns& runs, const Rect& block) {
  std::array<uint8_t, 256> byte_of_class{};
  for (size_t i = 0; i < runs.codes.size(); ++i) {
    const size_t byte = byte_for(runs.codes[i]);
    if (byte >= 256) return false;
    byte_of_class[i] = static_cast<uint8_t>(byte);
  }
  // A block that the reclass makes uniform is not even decompressed.
  const auto bytes = std::span(byte_of_class).first(runs.codes.size());
  if (std::ranges::min(bytes) == std::ranges::max(bytes)) return fill(runs.codes.front(), block);
  if (!decompress_runs(runs, block)) return false;
  HWY_DYNAMIC_DISPATCH(expand_runs)(runs, bytes.data(), block, target_);
  return true;
}

bool BlockDecoder::fill(Code code, const Rect& rect) {
  const size_t byte = byte_for(code);
  target_.fill(intersect(rect, target_.rect()), static_cast<uint8_t>(byte));
  return byte < 256;
}

size_t BlockDecoder::byte_for(Code code) {
  code = reclassed(reclass_, code);
  Code* const palette = target_.palette.data();
  const auto byte = static_cast<size_t>(std::find(palette, palette + codes_, code) - palette);
  if (byte == codes_ && byte < 256) palette[codes_++] = code;
  return byte;
}

}  // namespace patchcensus
#endif
