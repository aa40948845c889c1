// A short column of numbers under zstd. Each column is compressed alone, since what it gains is
// nearly all from coding its own few common bytes in few bits.
#pragma once

#include "base/bytes.h"

namespace patchcensus {

void write_squeezed(Writer& out, std::string_view column);

// It never gives more than 32 times the bytes that it reads, so a lie cannot exhaust memory.
[[nodiscard]] std::string read_squeezed(Reader& in);

}  // namespace patchcensus
