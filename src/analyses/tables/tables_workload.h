// The passes that build a map's tables. They go up the levels of squares to the landscapes, and
// then down again for the whole sizes. The last one writes the head.
#pragma once

#include "analyses/tables/table_plan.h"

namespace patchcensus::tables {

[[nodiscard]] Result<std::shared_ptr<const Workload>> open_pass(IndexInputs inputs,
                                                                const BuildSettings& settings);

[[nodiscard]] inline Result<std::shared_ptr<const Workload>> open_builder(IndexInputs inputs) {
  return open_pass(std::move(inputs), {});
}

}  // namespace patchcensus::tables
