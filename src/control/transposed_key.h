// The ledger's note of when a map's record was transposed (control/transposed_maps.h).
//
// It is a key of its own, which is written once and stays. So it outlasts the map's record, and a
// node of version 0.2.0 cannot drop it as it drops the fields that it does not know.
#pragma once

#include <string>

namespace patchcensus {

// Only its revision matters. Jobs that were created after that were admitted by the new shape.
[[nodiscard]] inline std::string transposed_key(const std::string& map_version) {
  return "transposed/" + map_version;
}

}  // namespace patchcensus
