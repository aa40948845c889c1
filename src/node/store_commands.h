// What `patchcensus store check` and `store accept-losses` do. They work on any machine that has a
// control node's configuration, and reaches the store and the running control nodes.
#pragma once

#include "control/check/store_check.h"
#include "node/config.h"

namespace patchcensus {

struct CheckedStore {
  StoreCheck check;
  Result<> outcome;  // An error if a bucket keeps failing for the objects that were put off.
};

// Gives the check once it has tried everything. `on_step` is called every second or so.
[[nodiscard]] Result<CheckedStore> check_whole_store(
    const Config& config, const std::function<void(const StoreCheck&)>& on_step);

[[nodiscard]] Result<> accept_losses_of(const Config& config, const std::vector<Loss>& losses);

}  // namespace patchcensus
