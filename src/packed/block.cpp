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

// Longer runs are cut up, so that decoding can write any run with one store and no branch.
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

// Writes the part of `block` that the target has. A run may go on into the next row, so the cells
// are first laid out without gaps, a band of rows at a time, which stays in the core's first cache.
void expand_runs(const BlockRuns& runs, const uint8_t* byte_of_class, const Rect& block,
                 Cells& target) {
  constexpr int64_t band_rows = 32;
  constexpr size_t stride = 64;
  const hn::CappedTag<uint8_t, longest_run> d;
  const uint8_t* const classes = runs.classes.data();
  const uint8_t* const lengths = runs.lengths.data();
  const Rect shared = intersect(block, target.rect());

  // `at` is where the run starts, counted from the band's first cell.
  size_t run = 0;
  int64_t at = (block.row - shared.row) * block.cols;
  for (; at < 0 && run + stride <= runs.count; run += stride) {
    const auto cells = static_cast<int64_t>(count_cells(lengths + run, stride));
    if (at + cells > 0) break;
    at += cells;
  }
  const auto length_of = [=](size_t i) {
    return static_cast<int64_t>(lengths[i] % longest_run + 1);
  };
  while (at + length_of(run) <= 0) at += length_of(run++);

  HWY_ALIGN uint8_t room[band_rows * block_side + 2 * longest_run];
  uint8_t* const band = room + longest_run;
  for (int64_t row = shared.row; row < shared.end_row(); row += band_rows) {
    const int64_t rows = std::min(band_rows, shared.end_row() - row);
    const int64_t end = rows * block.cols;
    for (; at < end; at += length_of(run++)) {
      const auto many = hn::Set(d, byte_of_class[classes[run]]);
      for (size_t i = 0; i < longest_run; i += hn::Lanes(d)) hn::StoreU(many, d, band + at + i);
    }
    at -= end + length_of(--run);  // The last run may reach into the next band.

    const uint8_t* from = band + (shared.col - block.col);
    uint8_t* to = target.at(shared.col, row);
    for (int64_t y = 0; y < rows; ++y, from += block.cols, to += target.rect().cols) {
      if (shared.cols < block_side) {
        std::memcpy(to, from, shared.cols);
        continue;
      }
      for (size_t i = 0; i < block_side; i += hn::Lanes(d))
        hn::StoreU(hn::Load(d, from + i), d, to + i);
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

}  // namespace

bool decompress_runs(const BlockRuns& runs, const Rect& block) {
  if (runs.is_decompressed) return true;
  runs.classes.resize(runs.count);
  runs.lengths.resize(runs.count);
  runs.is_decompressed =
      decompress(runs.compressed[0], runs.classes.data(), runs.count) &&
      decompress(runs.compressed[1], runs.lengths.data(), runs.count) &&
      HWY_DYNAMIC_DISPATCH(count_cells)(runs.lengths.data(), runs.count) == block.cell_count();
  return runs.is_decompressed;
}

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
  out.reserve(std::min<size_t>(runs, 16 << 10));  // So that most blocks allocate once.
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

size_t runs_in_block(std::string_view bytes) {
  Reader in(bytes);
  for (size_t codes = in.number_up_to(256); codes > 0; --codes) (void)read_code(in);
  return in.number();  // A block of one code ends before this, which reads as zero.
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

bool BlockDecoder::add(const BlockRuns& runs, const Rect& block) {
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
