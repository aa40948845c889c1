// Overlaps calls that mostly wait, such as reads from a distant store.
#pragma once

#include <functional>

namespace patchcensus {

// Calls `work` with each number below `count`, on threads of their own, and waits for them. A
// process has a limited number of those, so some calls may come in turn. No meter counts their
// memory. It is for fetching ahead: a call that runs out of memory is dropped. The caller holds a
// StoreWait meanwhile, and if that is refused, makes all the calls itself.
void side_by_side(size_t count, const std::function<void(size_t)>& work);

}  // namespace patchcensus
