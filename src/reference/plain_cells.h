// For the plain twins of the sources that change cells.
#pragma once

#include <span>

#include "grid/reclass.h"

namespace patchcensus {

// From a code for each cell, row by row. Codes that `reclass` will join are held as one of them.
[[nodiscard]] inline Result<> cells_from_codes(const Rect& rect, std::span<const Code> codes,
                                               const Reclass& reclass, Cells& cells) {
  cells.reset(rect);
  cells.palette.fill(no_data);
  std::map<Code, size_t> byte_of;
  for (uint8_t* cell = cells.data(); const Code code : codes) {
    const size_t byte = byte_of.try_emplace(reclassed(reclass, code), byte_of.size()).first->second;
    if (byte >= cells.palette.size()) return too_many_classes();
    cells.palette[byte] = code;
    *cell++ = static_cast<uint8_t>(byte);
  }
  return {};
}

}  // namespace patchcensus
