#pragma once

#include <cstdint>

#include "base/json.h"

namespace patchcensus {

// Ask before converting a stranger's number: the library would cast it, whether or not it fits.
[[nodiscard]] inline bool is_whole(const Json& value, int64_t least, int64_t most) {
  if (value.is_number_unsigned() && value.get<uint64_t>() > INT64_MAX) return false;
  return value.is_number_integer() && value.get<int64_t>() >= least && value.get<int64_t>() <= most;
}

}  // namespace patchcensus
