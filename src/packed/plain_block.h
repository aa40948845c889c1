// A rectangle of cells as a palette and zstd-compressed bytes. The pictures of a map are stored
// like this.
#pragma once

#include <string>

#include "grid/cells.h"

namespace patchcensus {

[[nodiscard]] std::string encode_plain_block(const Cells& cells);

// False if `bytes` are not a block of the size of `rect`.
[[nodiscard]] bool decode_plain_block(std::string_view bytes, const Rect& rect, Cells& cells);

}  // namespace patchcensus
