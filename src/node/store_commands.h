// What `patchcensus store check` and `store accept-losses` do. They work on any machine that has a
// control node's configuration, and reaches the store and the running control nodes.
#pragma once

#include "control/check/store_check.h"
#include "node/config.h"

namespace patchcensus {

// Gives the check once it has read everything. `on_step` is called every second or so.
[[nodiscard]] Result<StoreCheck> check_whole_store(
    const Config& config, const std::function<void(const StoreCheck&)>& on_step);

[[nodiscard]] Result<> accept_losses_of(const Config& config, const std::vector<Loss>& losses);

}  // namespace patchcensus
