// Bodies that hold GeoJSON. They are large, so they are read only once the token has passed, within
// the user's quota, and parsed away from the loop's thread.
#pragma once

#include "api/call.h"

namespace patchcensus {

using UseText = std::function<void(const Call&, std::string)>;

// Refuses the call, or else runs `use` on a thread that may block.
void with_geojson_body(const Call& call, uint64_t most_bytes, const UseText& use);

}  // namespace patchcensus
