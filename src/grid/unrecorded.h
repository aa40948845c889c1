#pragma once

#include "grid/map_info.h"

namespace patchcensus {

// That of a map whose import kept no record, and so may have replaced any code. No legend leaves
// out no-data itself, so the mark means nothing to releases that do not know it.
[[nodiscard]] inline Recoding unrecorded() {
  return {.left_out = {no_data}};
}

// It stays so in every map that is made from that one.
[[nodiscard]] inline bool is_unrecorded(const Recoding& recoding) {
  return std::ranges::count(recoding.left_out, no_data) > 0;
}

}  // namespace patchcensus
