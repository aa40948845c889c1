// The first pass of an import from a folder of tiles: workers read the tiles' headers.
//
// Each leaf lists the folder and takes its share of the files, so no task has to carry the list.
// The driver checks that the tiles lie on one grid, stores their headers as one object, and goes on
// with an ordinary import that is told the object's key.
#pragma once

#include "exec/workload.h"
#include "store/store.h"

namespace patchcensus {

// Null unless the order's source is a folder whose headers have not been read yet.
[[nodiscard]] std::shared_ptr<const Workload> tile_survey_workload(const Order& order,
                                                                   std::shared_ptr<Store> store,
                                                                   const StoreSettings& s3);

}  // namespace patchcensus
