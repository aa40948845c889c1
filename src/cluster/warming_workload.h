// The second pass of an import into a remote store: each leaf of a census is fetched into one cache
// of its pool. Otherwise the map's first job would do that, and take a hundred times as long as any
// other. It costs the import a sixth more, and nothing depends on its success.
#pragma once

#include "cluster/workload.h"

namespace patchcensus {

[[nodiscard]] std::shared_ptr<const Workload> warming_workload(
    std::shared_ptr<const PackedMap> map);

}  // namespace patchcensus
