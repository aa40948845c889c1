// Bodies that hold GeoJSON. They are large, so they are read only once the token has passed, within
// an allowance, and parsed away from the loop's thread.
#pragma once

#include "api/call.h"

namespace patchcensus {

using UseText = std::function<void(const Call&, const std::string&)>;

// Refuses the call, or else runs `use` on a thread that may block. The memory is held until the
// last copy of the call that `use` gets is dropped.
void with_geojson_body(Call call, uint64_t most_bytes, const UseText& use);

}  // namespace patchcensus
