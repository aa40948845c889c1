#include "census/packed_bits.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/packed_bits.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

constexpr size_t lanes = 8;
using Words = uint32_t __attribute__((vector_size(4 * lanes)));

size_t packed_bytes(size_t count, uint32_t bits) {
  return ((count + lanes - 1) / lanes * bits + 31) / 32 * sizeof(Words);
}

void pack_on_target(Writer& out, const uint32_t* numbers, size_t count) {
  uint32_t least = UINT32_MAX;
  uint32_t most = 0;
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, numbers[i]);
    most = std::max(most, numbers[i]);
  }
  const uint32_t bits = std::bit_width(most - least);
  out.number(least);
  out.number(bits);
  if (bits == 0) return;

  uint32_t excess[max_packed_numbers + lanes];
  for (size_t i = 0; i < count; ++i) excess[i] = numbers[i] - least;
  std::fill_n(excess + count, lanes, 0);
  Words packed[max_packed_numbers / lanes + 1];
  Words begun{};
  uint32_t at = 0;
  for (size_t i = 0; i < count; i += lanes, at += bits) {
    Words next;
    std::memcpy(&next, excess + i, sizeof next);
    packed[at / 32] = begun |= next << at % 32;
    if (at % 32 + bits >= 32) begun = next >> 1 >> (31 - at % 32);
  }
  packed[at / 32] = begun;
  out.raw({reinterpret_cast<const char*>(packed), packed_bytes(count, bits)});
}

void expand_on_target(std::string_view words, size_t count, uint32_t least, uint32_t bits,
                      uint32_t* numbers) {
  Words packed[max_packed_numbers / lanes + 2];
  words.copy(reinterpret_cast<char*>(packed), words.size());
  std::fill_n(packed + words.size() / sizeof(Words), 2, Words{});
  const auto mask = static_cast<uint32_t>((uint64_t{1} << bits) - 1);
  for (uint32_t i = 0, at = 0; i < count; i += lanes, at += bits) {
    const Words both = packed[at / 32] >> at % 32 | packed[at / 32 + 1] << 1 << (31 - at % 32);
    const Words next = (both & mask) + least;
    std::memcpy(numbers + i, &next, sizeof next);
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(pack_on_target);    // NOLINT(readability-identifier-naming)
HWY_EXPORT(expand_on_target);  // NOLINT(readability-identifier-naming)

void write_packed_bits(Writer& out, const uint32_t* numbers, size_t count) {
  HWY_DYNAMIC_DISPATCH(pack_on_target)(out, numbers, count);
}

PackedBits::PackedBits(Reader& in, size_t count)
    : count_(count),
      least_(static_cast<uint32_t>(in.number_up_to(UINT32_MAX))),
      bits_(static_cast<uint32_t>(in.number_up_to(32))),
      words_(in.raw(HWY_STATIC_DISPATCH(packed_bytes)(count, bits_))) {}

void PackedBits::expand(std::array<uint32_t, max_packed_numbers>& numbers) const {
  HWY_DYNAMIC_DISPATCH(expand_on_target)(words_, count_, least_, bits_, numbers.data());
}

}  // namespace patchcensus
#endif
