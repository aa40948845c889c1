// An option that only some metrics use is refused in a job that has none of them.
#pragma once

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

// This is for requests as they arrive: a cluster may hold such a job from an earlier release. So it
// takes any JSON object, and leaves whatever is malformed to the job's own checks.
[[nodiscard]] Result<> check_no_idle_options(const Json& request);

[[nodiscard]] tl::unexpected<Error> has_two_kinds_of_regions();

}  // namespace patchcensus
