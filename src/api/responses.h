// JSON answers, and errors as RFC 9457 has them.
#pragma once

#include <string>

#include "api/exchange.h"
#include "base/json.h"

namespace patchcensus {

[[nodiscard]] Response json_response(const Json& document, int status = 200);

[[nodiscard]] Response problem_response(int status, const std::string& sentence);
[[nodiscard]] Response problem_response(const Error& error);

// The two directions of one table, for the server and the client.
[[nodiscard]] int status_of(Problem problem);

}  // namespace patchcensus
