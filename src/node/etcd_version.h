// We parse etcd's database and write its log, and etcd promises nothing about either format. So a
// control node runs only the releases that have passed all our tests, the faults included.
#pragma once

#include "node/config.h"

namespace patchcensus {

[[nodiscard]] Result<> check_etcd_version(const Settings& settings);

}  // namespace patchcensus
