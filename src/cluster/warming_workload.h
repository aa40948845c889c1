// The second pass of an import into a remote store: each leaf of a census is fetched into one cache
// of its pool. Otherwise the map's first job would do that, and take a hundred times as long as any
// other. No answer depends on it, so the driver gives it up if it fails or stands still.
#pragma once

#include "cluster/workload.h"

namespace patchcensus {

[[nodiscard]] std::shared_ptr<const Workload> warming_workload(
    std::shared_ptr<const PackedMap> map);

}  // namespace patchcensus
