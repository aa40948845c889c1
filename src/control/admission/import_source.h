// Where an import gets its cells: the synthesizer, a URL in an allowed place, or an upload.
#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "control/settings.h"

namespace patchcensus {

// Checks the fields and fills in the defaults. The answer is what open_import_source reads,
// except that "upload" is still the upload's id.
[[nodiscard]] Result<Json> import_source_from(const Json& fields, const ControlSettings& settings);

[[nodiscard]] Result<> check_takes_geotiffs(const ControlSettings& settings);

// A prefix allows what lies below it, and nothing that a server might resolve to another place.
[[nodiscard]] Result<> check_url(const std::string& url, const std::vector<std::string>& prefixes);

// The room that an import takes before its size is known: for a synthetic map, whose request
// costs nothing to send, the most that it could need. Requires: import_source_from gave `source`.
[[nodiscard]] uint64_t bytes_to_reserve(const Json& source);

}  // namespace patchcensus
