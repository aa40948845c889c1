// Spares a query on a cold cache from reading its maps one after another. At 60 ms a read, the
// manifests and cells of a farm's 40 years would take five seconds (journal/cold-caches.md).
//
// Both functions make all their reads at once, and leave any error for the query itself to meet.
#pragma once

#include "analyses/workloads.h"

namespace patchcensus {

// They stay open while the caller holds them, even if the worker has no room to keep them.
[[nodiscard]] std::vector<std::shared_ptr<const PackedMap>> open_maps_ahead(Workloads& workloads,
                                                                            const Order& order);

// The rectangles of which a leaf reads the cells.
[[nodiscard]] std::vector<Rect> places_of(const Inputs& inputs, const Rect& leaf);

// Fetches what the cache lacks of those places, in each open map of the order, into this thread's
// TaskBlocks.
void fetch_ahead(Workloads& workloads, const Order& order, std::span<const Rect> places);

}  // namespace patchcensus
