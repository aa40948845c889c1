// Gives up a call to the store that hangs, for a thread that has no loop to do so
// (base/hang_watch.h).
//
// The call runs on another thread, which is left behind after `hang_limit` without a sign of life.
// It may still take effect later, like any call that gave Problem::unavailable.
#pragma once

#include "store/store.h"

namespace patchcensus {

// Requires: `call` owns all that it uses.
[[nodiscard]] Result<> unless_it_hangs(std::function<Result<>()> call);

// Makes every call in that way. It copies what it is given, so it is for small objects.
[[nodiscard]] std::shared_ptr<Store> guarded_against_hangs(std::shared_ptr<Store> store);

}  // namespace patchcensus
