// JSON lets an object have a key twice. Parsers then keep one of the values and drop the other in
// silence, and they do not agree which. So all JSON that a user wrote is checked for that as it
// comes in. What is already stored is not checked again, and keeps the meaning that it had.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace patchcensus {

// It looks only at braces and strings, so it also takes what is not quite JSON, and a sequence of
// objects. `what` begins the error's sentence. `max_keys` limits the keys of an object and of those
// that it lies in, and with them the memory that the check takes.
[[nodiscard]] Result<> check_no_repeated_key(std::string_view json, std::string_view what,
                                             size_t max_keys = SIZE_MAX);

}  // namespace patchcensus
