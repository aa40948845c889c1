// Highway compiles this file once for each instruction set, and picks one at run time.
#include "packed/block.h"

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

// Writes the first `wanted` cells, and up to 63 more. Requires: the runs have that many.
void expand_runs(const uint8_t* classes, const uint8_t* lengths, const uint8_t* byte_of_class,
                 size_t wanted, uint8_t* cells) {
  const hn::CappedTag<uint8_t, longest_run> d;
  for (size_t run = 0, at = 0; at < wanted; at += lengths[run++] % longest_run + 1) {
    const auto many = hn::Set(d, byte_of_class[classes[run]]);
    for (size_t i = 0; i < longest_run; i += hn::Lanes(d)) hn::StoreU(many, d, cells + at + i);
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

bool decompress_block(std::string_view bytes, const Rect& block, BlockRuns& runs) {
  Reader in(bytes);
  runs.codes.resize(in.number_up_to(256));
  for (Code& code : runs.codes) code = read_code(in);
  if (runs.codes.size() <= 1) return in.finished() && !runs.codes.empty();
  const size_t count = in.number_up_to(block.cell_count());
  for (auto* list : {&runs.classes, &runs.lengths}) {
    list->resize(count);
    in.require(decompress(in.text(), list->data(), count));
  }
  return in.finished() &&
         HWY_DYNAMIC_DISPATCH(count_cells)(runs.lengths.data(), count) == block.cell_count();
}

BlockDecoder::BlockDecoder(const Rect& rect, Cells& target) : target_(target) {
  target_.reset(rect);
  target_.palette.fill(no_data);
}

bool BlockDecoder::add(const BlockRuns& runs, const Rect& block) {
  if (runs.codes.size() == 1) return fill(runs.codes.front(), block);
  std::array<uint8_t, 256> byte_of_class{};
  for (size_t i = 0; i < runs.codes.size(); ++i) {
    const size_t byte = byte_for(runs.codes[i]);
    if (byte >= 256) return false;
    byte_of_class[i] = static_cast<uint8_t>(byte);
  }
  Cells& own = scratch_for(block).cells;
  const Rect shared = intersect(block, target_.rect());
  const size_t wanted = (shared.end_row() - block.row) * block.cols;
  const auto expand = HWY_DYNAMIC_DISPATCH(expand_runs);
  expand(runs.classes.data(), runs.lengths.data(), byte_of_class.data(), wanted, own.data());
  copy_cells(own, shared, target_);
  return true;
}

bool BlockDecoder::fill(Code code, const Rect& rect) {
  const size_t byte = byte_for(code);
  target_.fill(intersect(rect, target_.rect()), static_cast<uint8_t>(byte));
  return byte < 256;
}

size_t BlockDecoder::byte_for(Code code) {
  Code* const palette = target_.palette.data();
  const auto byte = static_cast<size_t>(std::find(palette, palette + codes_, code) - palette);
  if (byte == codes_ && byte < 256) palette[codes_++] = code;
  return byte;
}

}  // namespace patchcensus
#endif
