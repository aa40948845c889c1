// An upload counts against its user's room until it expires, so one that fails is given up.
#pragma once

#include "api/client.h"

namespace patchcensus {

// Gives `use` the id of a new upload. Abandons that if `use` fails, or a signal ends the program.
[[nodiscard]] Result<Json> with_upload(ApiClient& client,
                                       const std::function<Result<Json>(const std::string&)>& use);

}  // namespace patchcensus
