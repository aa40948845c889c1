// A short list of 32-bit numbers, as the least of them and each one's excess in as few bits as the
// greatest needs. Number i goes to lane i % 8, and each lane is a stream of 32-bit words, so one
// shift of a vector packs eight numbers (Lemire and Boytsov, 2015).
#pragma once

#include <array>

#include "base/bytes.h"

namespace patchcensus {

inline constexpr size_t max_packed_numbers = 256;

// Requires: 0 < count <= max_packed_numbers.
void write_packed_bits(Writer& out, const uint32_t* numbers, size_t count);

// Points into the reader's bytes.
class PackedBits {
 public:
  PackedBits() = default;
  PackedBits(Reader& in, size_t count);

  // What follows the first `count` numbers means nothing. Requires: the reader was still ok.
  void expand(std::array<uint32_t, max_packed_numbers>& numbers) const;

 private:
  size_t count_ = 0;
  uint32_t least_ = 0;
  uint32_t bits_ = 0;
  std::string_view words_;
};

}  // namespace patchcensus
