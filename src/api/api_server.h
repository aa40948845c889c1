// The HTTP API of a control node. docs/reference/api.md describes it.
#pragma once

#include <memory>

#include "api/http_server.h"
#include "control/control.h"

namespace patchcensus {

// Serves on threads of its own, and calls `control` on its loop's. Destroy the server after that
// loop has stopped, and before `control`.
[[nodiscard]] Result<std::unique_ptr<HttpServer>> serve_api(const HttpSettings& settings,
                                                            Control& control);

}  // namespace patchcensus
