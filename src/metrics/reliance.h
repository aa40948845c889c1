// Which sizes on the ground each metric relies on, so that a projection that distorts them leaves
// it without a value.
#pragma once

#include <string_view>

#include "grid/distortion.h"

namespace patchcensus {

// `name` is that of a metric or a patch metric. One that is not listed relies on areas and lengths
// if it `needs_metres`, and otherwise on nothing.
[[nodiscard]] Sizes sizes_relied_on_by(std::string_view name, bool needs_metres);

}  // namespace patchcensus
