// The CLI11 library, as this program uses it. Include it only through this header.
#pragma once

#include <CLI/TypeTools.hpp>

#include "base/text.h"

// CLI11 reads whole numbers as C does, so that 010 would be eight. Every option here is decimal.
#define PATCHCENSUS_READ_AS_DECIMAL(Number)                                         \
  template <>                                                                       \
  inline bool CLI::detail::lexical_cast(const std::string& input, Number& output) { \
    const auto number = patchcensus::parse_number<Number>(input);                   \
    if (number) output = *number;                                                   \
    return number.has_value();                                                      \
  }
PATCHCENSUS_READ_AS_DECIMAL(uint16_t)
PATCHCENSUS_READ_AS_DECIMAL(int32_t)
PATCHCENSUS_READ_AS_DECIMAL(uint32_t)
PATCHCENSUS_READ_AS_DECIMAL(int64_t)
PATCHCENSUS_READ_AS_DECIMAL(uint64_t)
#undef PATCHCENSUS_READ_AS_DECIMAL

// This uses the conversions above, and so must come after them.
#include <CLI/CLI.hpp>
