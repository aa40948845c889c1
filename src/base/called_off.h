#pragma once

#include "base/pulse.h"
#include "base/result.h"

namespace patchcensus {

// Every loop whose length a request decides asks this, so that work which nobody waits for ends.
[[nodiscard]] inline Result<> check_still_wanted() {
  return is_called_off() ? fail(Problem::unavailable, "It was called off.") : Result<>();
}

}  // namespace patchcensus
