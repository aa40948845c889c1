#pragma once

#include <string_view>

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

// For JSON that someone has typed. An error begins with `what` and gives the place of the mistake.
// It quotes no value, which may be a secret. No object may have a key twice.
[[nodiscard]] Result<Json> parse_json_object(std::string_view text, std::string_view what);

}  // namespace patchcensus
