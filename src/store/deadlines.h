// Keeps a call to the store from taking long. The call runs on another thread, and its caller
// watches for signs of life (base/pulse.h).
//
//   - After `hang_limit` without one, the call is given up, and its thread is left behind.
//   - A bucket answers about one call in a hundred ten times later than the rest. So a call that
//     has been silent for longer than nearly all others is sent a second time, and the first
//     answer counts (journal/slow-ledger-and-store.md).
//
// Either way a write may still take effect after the call has returned. So a removal is never
// repeated, nor is a write that could undo a later write or removal.
#pragma once

#include "store/store.h"

namespace patchcensus {

// Threads of with_deadlines() that were left behind, and still wait for their folder.
[[nodiscard]] int threads_lost_in_a_folder();

// Requires: `call` owns all that it uses.
[[nodiscard]] Result<> unless_it_hangs(std::function<Result<>()> call);

// Makes every call in that way.
[[nodiscard]] std::shared_ptr<Store> with_deadlines(std::shared_ptr<Store> store);

// For a ClusterStore, which does that to a bucket by itself. All of a control node uses the store
// through this. Only tasks read a folder directly, since they are watched (base/hang_watch.h).
[[nodiscard]] inline std::shared_ptr<Store> with_deadlines_if_folder(std::shared_ptr<Store> store) {
  return store->is_remote() ? store : with_deadlines(std::move(store));
}

}  // namespace patchcensus
