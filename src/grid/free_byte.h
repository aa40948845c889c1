// Makes room in a palette for one more code.
#pragma once

#include "grid/reclass.h"

namespace patchcensus {

// A byte that now stands for `code`. It is found as byte_for_no_data describes.
[[nodiscard]] Result<uint8_t> claim_byte(Code code, Cells& cells, const Reclass& reclass);

}  // namespace patchcensus
