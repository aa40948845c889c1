#include "grid/cells.h"

#include <cstring>

namespace patchcensus {

std::array<bool, 256> bytes_in_use(const Cells& cells, const Rect& rect) {
  std::array<bool, 256> used{};
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* bytes = cells.at(rect.col, row);
    int64_t col = 0;
    // Every cell of a file passes through here, and most lie in long runs of one class.
    for (; col + 9 <= rect.cols; col += 8) {
      if (std::memcmp(bytes + col, bytes + col + 1, 8) == 0) continue;
      for (int i = 0; i < 8; ++i) used[bytes[col + i]] = true;
    }
    for (; col < rect.cols; ++col) used[bytes[col]] = true;
  }
  return used;
}

tl::unexpected<Error> too_many_classes() {
  return fail(Problem::bad_input,
              "The map holds more than {} classes, counting any that edits add, and background or "
              "barriers as one; check that it is a classified map, and group "
              "its values into fewer classes or name its no-data value with --nodata.",
              max_classes);
}

}  // namespace patchcensus
