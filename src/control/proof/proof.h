// The one rule for writing data, confirming and deleting: a node needs proof that its store is the
// live one, and that its ledger owns that store. prover.h says how it gets that.
#pragma once

#include <string>
#include <vector>

#include "base/loop.h"
#include "control/reply.h"
#include "ledger/key_value.h"

namespace patchcensus {

// Used from the loop's thread, unless a method says otherwise.
class Proof {
 public:
  virtual ~Proof() = default;

  // Success means that all this was so at some time after the call:
  //
  //   - This node's store was the live one.
  //   - The store's marks covered every answer that the ledger had given this node.
  //   - No newer ledger had taken over the store.
  //
  // The value is the key of a stamp (store/stamps.h) that no older copy of the store has.
  // Every error is Problem::unavailable. A silent store can hold the reply up for long.
  virtual void prove(Reply<std::string> reply) = 0;

  // Only the first of those, which is enough to name what was written in the ledger. That must also
  // be seen to be there, once `on_stamped` has been called, as it always is before a success.
  virtual void prove_written(std::function<void()> on_stamped, Reply<std::string> reply) = 0;

  // Succeeds once enough other control nodes for a majority with this one have found all those keys
  // (check_stored in control/whole.h), or with `are_stored` false, have each missed one. A node's
  // own look proves neither, since any one of its calls may have reached a copy.
  virtual void ask_others(const std::vector<std::string>& /*keys*/, bool /*are_stored*/,
                          const Reply<>& reply) {
    reply({});
  }

  // The value of the last proof, or an empty string.
  [[nodiscard]] virtual std::string newest_stamp() const { return ""; }

  // Whether the last try at a proof succeeded, and the present one is not overdue.
  [[nodiscard]] virtual bool is_current() const = 0;

  // How long the last round of a proof took, if it succeeded.
  [[nodiscard]] virtual Duration usual_time() const = 0;

  // Why the node does not trust its store for now, or an empty string. A store that is only full
  // gives no proof, but is trusted, so that it can be emptied.
  [[nodiscard]] virtual std::string doubt() const = 0;

  // Whether it is checking a store at a new place, which can take hours (store_place.h).
  [[nodiscard]] virtual bool is_checking_store() const { return false; }

  // Whether the node has trusted its store at any time since it started.
  [[nodiscard]] virtual bool has_begun() const = 0;

  // Of the ledger (ledger/witness.h). Note it before the work that is to be confirmed or acted on,
  // since a node can sleep through a restore and wake up as a member of the new ledger.
  [[nodiscard]] virtual uint64_t generation() const = 0;

  // The store's marks cover every change up to this one, in the ledger of that generation. And
  // after they were written, a look at the store showed that the ledger still owned it. Each try at
  // a proof raises it, even on a store that is only full.
  [[nodiscard]] virtual Revision marked_revision(uint64_t generation) const = 0;

  // Reads from the store that the ledger of that generation still owns it. It blocks, and may be
  // called from any thread.
  [[nodiscard]] virtual Result<> check_ownership(uint64_t generation) = 0;
};

// For a node that changes nothing, as in the rehearsal of a restore.
[[nodiscard]] Proof& no_proof_needed();

}  // namespace patchcensus
