// Spares a query on a cold cache from reading its maps one after another. At 60 ms a read, the
// manifests and packs of a farm's 40 years would take five seconds (journal/cold-caches.md).
#pragma once

#include "analyses/workloads.h"

namespace patchcensus {

// Opens the maps of a query, and fetches the packs under `rect` that the cache lacks, all at once.
// It leaves any error for the query itself to meet.
void fetch_ahead(Workloads& workloads, const Order& order, const Rect& rect);

}  // namespace patchcensus
