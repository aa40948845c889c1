// What a metric is called and measured in, which depends on the job's convention. The catalogue has
// FRAGSTATS's words.
#pragma once

#include "metrics/catalogue.h"

namespace patchcensus {

struct Wording {
  std::string unit;
  std::string title;
  std::string definition;

  bool operator==(const Wording&) const = default;
};

[[nodiscard]] Wording wording_of(const Metric& metric, Convention convention);

}  // namespace patchcensus
