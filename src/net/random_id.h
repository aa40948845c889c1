// Random numbers that nobody can guess, for secrets and for names that must not be used twice.
#pragma once

#include <cstdint>
#include <string>

namespace patchcensus {

[[nodiscard]] uint64_t secure_random();

// Sixteen hexadecimal digits.
[[nodiscard]] std::string new_random_id();

}  // namespace patchcensus
