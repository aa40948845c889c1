// Proof (proof.h) that objects are in the live store or are not, and proof for a waiting client.
#pragma once

#include "control/context.h"

namespace patchcensus {

struct Objects {
  std::string user;
  std::vector<std::string> keys;  // As for check_stored in control/whole.h.
};

// Call it once they are written, and before a client or the ledger hears of them. `look` is this
// node's own look for them, whose error is passed on.
void prove_stored(Context& context, const std::vector<std::string>& keys,
                  const std::function<void(const Reply<>&)>& look, const Reply<>& reply);

// Succeeds if the live store does lack one. Call it before anything fails for that reason.
void prove_missing(Context& context, const Objects& objects, const Reply<>& reply);

// Fails if this node cannot read the object, but the others can. Call it before anything fails for
// an object that stays unreadable.
void prove_unreadable(Context& context, const Objects& objects, const Reply<>& reply);

// For how long a client is kept waiting for the store.
[[nodiscard]] Duration patience_of_a_client(const Context& context);

// Sits out a short fault, and gives up after some seconds on a store that is silent.
// It also proves that the live store has what was `written`.
void prove_for_a_client(Context& context, const Reply<>& reply, const Objects& written = {});

}  // namespace patchcensus
