// A list of 32-bit numbers as four planes of bytes, each cut off after its last non-zero byte.
//
// With the large numbers first it is about as small as varints, and a zero at the end costs
// nothing. Unlike varints, it is read by plain loops that the compiler turns into vector code.
#pragma once

#include <array>
#include <span>

#include "base/bytes.h"

namespace patchcensus {

void write_column(Writer& out, std::span<const uint32_t> values);

// As two columns: the low halves, and then the high ones.
void write_wide_column(Writer& out, std::span<const uint64_t> values);

// Points into the reader's bytes.
class Column {
 public:
  Column() = default;
  Column(Reader& in, size_t size) {
    for (std::string_view& plane : planes_) {
      plane = in.text();
      if (!in.require(plane.size() <= size)) plane = {};
      size = plane.size();
    }
  }

  // Sets out[i] to value i + `add`, for the first `count` values. It is inlined so that it takes on
  // the instruction set of its caller.
  [[gnu::always_inline]] void expand(size_t count, uint32_t add, uint32_t* __restrict out) const {
    const auto* const p0 = reinterpret_cast<const uint8_t*>(planes_[0].data());
    const auto* const p1 = reinterpret_cast<const uint8_t*>(planes_[1].data());
    const auto* const p2 = reinterpret_cast<const uint8_t*>(planes_[2].data());
    const auto* const p3 = reinterpret_cast<const uint8_t*>(planes_[3].data());
    size_t i = 0;
    for (const size_t end = std::min(count, planes_[3].size()); i < end; ++i) {
      out[i] = add + (p0[i] | p1[i] << 8 | p2[i] << 16 | uint32_t{p3[i]} << 24);
    }
    for (const size_t end = std::min(count, planes_[2].size()); i < end; ++i) {
      out[i] = add + (p0[i] | p1[i] << 8 | p2[i] << 16);
    }
    for (const size_t end = std::min(count, planes_[1].size()); i < end; ++i) {
      out[i] = add + (p0[i] | p1[i] << 8);
    }
    for (const size_t end = std::min(count, planes_[0].size()); i < end; ++i) out[i] = add + p0[i];
    for (; i < count; ++i) out[i] = add;
  }

 private:
  std::array<std::string_view, 4> planes_;  // Lowest first; none is longer than the one before.
};

}  // namespace patchcensus
