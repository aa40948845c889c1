#include "grid/cells.h"

#include <algorithm>

namespace patchcensus {

std::array<bool, 256> bytes_in_use(const Cells& cells, const Rect& rect) {
  std::array<bool, 256> used{};
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* bytes = cells.at(rect.col, row);
    std::for_each(bytes, bytes + rect.cols, [&](uint8_t byte) { used[byte] = true; });
  }
  return used;
}

tl::unexpected<Error> too_many_classes() {
  return fail(Problem::bad_input,
              "The map holds more than {} classes; check that it is a classified map, and group "
              "its values into fewer classes or name its no-data value with --nodata.",
              max_classes);
}

}  // namespace patchcensus
