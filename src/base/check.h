// Stops the process when we have let ourselves down, in release builds too.
// A crash is retried; a wrong area is believed.
#pragma once

#include <fmt/format.h>
#include <string>

namespace patchcensus {

[[noreturn]] void stop_on_broken_check(const char* file, int line, const std::string& sentence);

}  // namespace patchcensus

#define CHECK(condition, ...)                                                            \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      ::patchcensus::stop_on_broken_check(__FILE__, __LINE__, fmt::format(__VA_ARGS__)); \
    }                                                                                    \
  } while (false)
