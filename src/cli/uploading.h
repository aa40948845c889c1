// An upload counts against its user's room until it expires, so one that fails is given up.
#pragma once

#include "client/client.h"

namespace patchcensus {

// Gives both the id of a new upload. Abandons that if either fails, or a signal ends the program.
[[nodiscard]] Result<Json> with_upload(
    ApiClient& client, const std::function<Result<>(const std::string&)>& fill,
    const std::function<Result<Json>(const std::string&)>& submit);

}  // namespace patchcensus
