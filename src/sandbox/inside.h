// The life of a sandbox's own process. sandbox.h explains the idea.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace patchcensus {

// A sandbox is started as `PROGRAM sandbox NODE_PID BUNDLE_FOLDER`, with its channel as this
// descriptor.
inline constexpr char sandbox_command[] = "sandbox";
inline constexpr int sandbox_descriptor = 3;

// Its exit status if it was refused memory.
inline constexpr int status_without_memory = 3;

using RequestHandler = std::function<Result<std::string>(std::string_view request)>;

[[nodiscard]] bool is_started_as_sandbox(int argc, char** argv);

// `prepare` loads the libraries, and returns the folders of their data. The process is then
// confined, and answers its node's requests until that ends it.
[[noreturn]] void serve_as_sandbox(char** argv,
                                   const std::function<Result<std::vector<std::string>>()>& prepare,
                                   const RequestHandler& handler);

// While a request is being handled. Threads take turns.
[[nodiscard]] Result<std::string> ask_node(std::string_view request);

// A Reserve that leads to the call's SandboxTerms::reserve_extra.
[[nodiscard]] Result<> reserve_in_node(uint64_t bytes);

}  // namespace patchcensus
