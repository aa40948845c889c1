// The first pass of an import from a URL. It fixes the version of each file, so that all workers
// read the same map, and for a folder it also reads the tiles' headers.
//
// Each leaf lists the folder and takes its share of the files, so no task has to carry the list.
// The driver checks that the tiles lie on one grid, stores what was found as one object, and goes
// on with an ordinary import that is told the object's key.
#pragma once

#include "exec/workload.h"
#include "store/store.h"

namespace patchcensus {

// Null unless the order's source is a URL that has not been surveyed yet.
[[nodiscard]] std::shared_ptr<const Workload> survey_workload(const Order& order,
                                                              std::shared_ptr<Store> store,
                                                              const S3Sources& s3,
                                                              uint64_t memory_bytes);

}  // namespace patchcensus
