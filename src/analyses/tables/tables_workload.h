// The passes that build a map's tables: one for each level of squares, and one for the landscapes,
// which ends by writing the head.
#pragma once

#include "analyses/tables/table_plan.h"

namespace patchcensus::tables {

[[nodiscard]] Result<std::shared_ptr<const Workload>> open_pass(IndexInputs inputs,
                                                                const BuildSettings& settings);

[[nodiscard]] inline Result<std::shared_ptr<const Workload>> open_builder(IndexInputs inputs) {
  return open_pass(std::move(inputs), {});
}

}  // namespace patchcensus::tables
