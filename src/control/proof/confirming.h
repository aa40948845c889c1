// Proof (proof.h) for a client who is waiting for an answer.
#pragma once

#include "control/context.h"

namespace patchcensus {

// For how long a client is kept waiting for the store.
[[nodiscard]] Duration patience_of_a_client(const Context& context);

// Sits out a short fault, and gives up after some seconds on a store that is silent.
void prove_for_a_client(Context& context, const Reply<>& reply);

}  // namespace patchcensus
