// The names that users choose, on their way into ledger keys.
#pragma once

#include <string_view>

#include "base/result.h"

namespace patchcensus {

// `what` is what it names, such as "map".
[[nodiscard]] Result<> check_name(std::string_view what, std::string_view name);

// The same for a name in which stars stand for any text.
[[nodiscard]] Result<> check_pattern(std::string_view what, std::string_view pattern);

}  // namespace patchcensus
