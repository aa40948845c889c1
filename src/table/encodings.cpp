#include "table/encodings.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

namespace patchcensus {
namespace {

// The deltas of a block share their minimum, and those of a miniblock share their width.
constexpr size_t miniblock_size = 32;
constexpr size_t miniblocks = 4;
constexpr size_t block_size = miniblocks * miniblock_size;

// A miniblock's bits, lowest first, and a spare word so that no value needs a special case.
using PackedWords = std::array<uint64_t, miniblock_size + 1>;

// With the width as a constant, the unrolled loop has only constant shifts.
template <size_t Width>
void pack(const uint64_t* values, PackedWords& words) {
  std::fill_n(words.begin(), Width / 2 + 1, 0);
#pragma GCC unroll 32
  for (size_t i = 0; i < miniblock_size; ++i) {
    const size_t shift = i * Width % 64;
    words[i * Width / 64] |= values[i] << shift;
    if (shift + Width > 64) words[i * Width / 64 + 1] |= values[i] >> (64 - shift) % 64;
  }
}

constexpr auto packers = []<size_t... Width>(std::index_sequence<Width...>) {
  return std::array{pack<Width>...};
}(std::make_index_sequence<65>());

// `values` begins with the last value of the block before. Arithmetic wraps round, as specified.
void write_delta_block(Writer& out, std::span<const int64_t> values) {
  const size_t count = values.size() - 1;
  std::array<uint64_t, block_size> deltas;
  int64_t least = INT64_MAX;
  for (size_t i = 0; i < count; ++i) {
    deltas[i] = static_cast<uint64_t>(values[i + 1]) - static_cast<uint64_t>(values[i]);
    least = std::min(least, static_cast<int64_t>(deltas[i]));
  }
  std::fill(deltas.begin() + count, deltas.end(), least);
  std::array<uint8_t, miniblocks> widths{};
  for (size_t mini = 0; mini < miniblocks; ++mini) {
    uint64_t bits = 0;
    for (size_t i = 0; i < miniblock_size; ++i) {
      bits |= deltas[mini * miniblock_size + i] -= static_cast<uint64_t>(least);
    }
    widths[mini] = std::bit_width(bits);
  }
  out.signed_number(least);
  out.fixed(widths);
  for (size_t mini = 0; mini < miniblocks; ++mini) {
    PackedWords words;
    packers[widths[mini]](&deltas[mini * miniblock_size], words);
    out.raw({reinterpret_cast<const char*>(words.data()), widths[mini] * miniblock_size / 8});
  }
}

// The first of `values` is known already.
void read_miniblock(Reader& in, size_t width, uint64_t least, std::span<int64_t> values) {
  if (!in.require(width <= 64)) return;
  PackedWords words{};
  std::ranges::copy(in.raw(width * miniblock_size / 8), reinterpret_cast<char*>(words.data()));
  const auto mask = static_cast<uint64_t>((Uint128{1} << width) - 1);
  auto value = static_cast<uint64_t>(values[0]);
  for (size_t i = 1, bit = 0; i < values.size(); ++i, bit += width) {
    const Uint128 pair = Uint128{words[bit / 64 + 1]} << 64 | words[bit / 64];
    value += least + (static_cast<uint64_t>(pair >> bit % 64) & mask);
    values[i] = static_cast<int64_t>(value);
  }
}

// The lowest bit of a run's header says whether a list follows, or one value to repeat.
void write_run(Writer& out, uint32_t value, size_t count, size_t width_bytes) {
  if (count == 0) return;
  out.number(count << 1);
  out.raw({reinterpret_cast<const char*>(&value), width_bytes});
}

// A list counts groups of 8 indexes, so only the last list may have another length.
template <class Narrow>
void write_list(Writer& out, std::span<const uint32_t> indexes) {
  if (indexes.empty()) return;
  const size_t groups = (indexes.size() + 7) / 8;
  thread_local std::vector<Narrow> narrow;
  narrow.assign(indexes.begin(), indexes.end());
  narrow.resize(8 * groups);
  out.number(groups << 1 | 1);
  out.raw({reinterpret_cast<const char*>(narrow.data()), narrow.size() * sizeof(Narrow)});
}

// Runs are found in steps of 32 indexes, which vector code compares at once. zstd finds the rest.
template <class Narrow>
void write_runs_and_lists(Writer& out, std::span<const uint32_t> indexes) {
  constexpr size_t step = 32;
  const auto is_filled_with = [&](size_t at, uint32_t value) {
    if (at + step > indexes.size()) return false;
    uint32_t differences = 0;
    for (size_t i = 0; i < step; ++i) differences |= indexes[at + i] ^ value;
    return differences == 0;
  };
  out.fixed(uint8_t{8 * sizeof(Narrow)});
  size_t written = 0;
  for (size_t at = 0; at < indexes.size(); at = std::max(at + step, written)) {
    size_t end = at;
    while (is_filled_with(end, indexes[at])) end += step;
    if (end == at) continue;
    write_list<Narrow>(out, indexes.subspan(written, at - written));
    write_run(out, indexes[at], end - at, sizeof(Narrow));
    written = end;
  }
  write_list<Narrow>(out, indexes.subspan(written));
}

template <class Narrow>
void read_runs_and_lists(Reader& in, std::span<uint32_t> indexes) {
  while (!indexes.empty()) {
    const uint64_t header = in.number_up_to(2 * indexes.size() + 1);
    const bool is_list = header % 2 == 1;
    const size_t count = std::min(is_list ? header / 2 * 8 : header / 2, indexes.size());
    const std::string_view bytes = in.raw(sizeof(Narrow) * (is_list ? header / 2 * 8 : 1));
    if (!in.require(in.ok() && count > 0)) return;
    const auto index_at = [&](size_t i) {
      Narrow index = 0;
      std::memcpy(&index, bytes.data() + i * sizeof index, sizeof index);
      return index;
    };
    for (size_t i = 0; is_list && i < count; ++i) indexes[i] = index_at(i);
    if (!is_list) std::fill_n(indexes.begin(), count, index_at(0));
    indexes = indexes.subspan(count);
  }
}

}  // namespace

void write_deltas(Writer& out, std::span<const int64_t> values) {
  out.number(block_size);
  out.number(miniblocks);
  out.number(values.size());
  out.signed_number(values.front());
  for (size_t at = 0; at + 1 < values.size(); at += block_size) {
    write_delta_block(out, values.subspan(at, std::min(block_size + 1, values.size() - at)));
  }
}

void read_deltas(Reader& in, std::span<int64_t> values) {
  const bool fits = in.number() == block_size && in.number() == miniblocks &&
                    in.number() == values.size() && !values.empty();
  if (!in.require(fits)) return;
  values[0] = in.signed_number();
  for (size_t at = 0; at + 1 < values.size() && in.ok();) {
    const auto least = static_cast<uint64_t>(in.signed_number());
    for (const uint8_t width : in.fixed<std::array<uint8_t, miniblocks>>()) {
      if (at + 1 >= values.size()) break;
      read_miniblock(in, width, least,
                     values.subspan(at, std::min(miniblock_size + 1, values.size() - at)));
      at += miniblock_size;
    }
  }
}

void write_indexes(Writer& out, std::span<const uint32_t> indexes) {
  uint32_t bits = 0;
  for (const uint32_t index : indexes) bits |= index;
  if (bits <= UINT8_MAX) return write_runs_and_lists<uint8_t>(out, indexes);
  if (bits <= UINT16_MAX) return write_runs_and_lists<uint16_t>(out, indexes);
  write_runs_and_lists<uint32_t>(out, indexes);
}

void read_indexes(Reader& in, std::span<uint32_t> indexes) {
  const auto width = in.fixed<uint8_t>();
  if (width == 8) return read_runs_and_lists<uint8_t>(in, indexes);
  if (width == 16) return read_runs_and_lists<uint16_t>(in, indexes);
  if (in.require(width == 32)) read_runs_and_lists<uint32_t>(in, indexes);
}

void write_presence(Writer& out, std::span<const double> values, size_t nulls) {
  Writer runs;
  if (nulls == 0) write_run(runs, 1, values.size(), 1);
  for (size_t at = 0, end = 0; nulls > 0 && at < values.size(); at = end) {
    while (end < values.size() && std::isnan(values[end]) == std::isnan(values[at])) ++end;
    write_run(runs, std::isnan(values[at]) ? 0 : 1, end - at, 1);
  }
  out.fixed(static_cast<uint32_t>(runs.size()));
  out.raw(runs.take());
}

size_t read_presence(Reader& in, std::span<double> values) {
  Reader runs(in.raw(in.fixed<uint32_t>()));
  size_t present = 0;
  while (!runs.at_end()) {
    const uint64_t header = runs.number_up_to(2 * values.size());
    const bool has_value = runs.fixed<uint8_t>() != 0;
    runs.require(header % 2 == 0);
    std::fill_n(values.begin(), header / 2,
                has_value ? 0 : std::numeric_limits<double>::quiet_NaN());
    present += has_value ? header / 2 : 0;
    values = values.subspan(header / 2);
  }
  return in.require(runs.finished() && values.empty()) ? present : 0;
}

}  // namespace patchcensus
