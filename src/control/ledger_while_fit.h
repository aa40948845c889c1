// The ledger, for as long as this node's store is the cluster's.
//
// Everything that a control node does begins with the ledger. So a node that is cut off from it
// here admits nothing, answers nothing and sends no heartbeat, and the other nodes take over its
// jobs. If its folder is only away, it may still read, cancel, revoke and purge, as in the outage
// of a bucket.
#pragma once

#include "control/surroundings.h"
#include "ledger/mirror.h"

namespace patchcensus {

class LedgerWhileFit final : public KeyValue {
 public:
  LedgerWhileFit(KeyValue& ledger, const Surroundings& surroundings)
      : ledger_(ledger),
        refusal_(surroundings.store_refusal),
        is_away_(surroundings.is_store_away) {}

  [[nodiscard]] Result<Answer> transact(const Transaction& transaction) override {
    std::string reason = refusal_();
    const bool needs_store = transaction.writes() && !transaction.only_withdraws;
    if (!reason.empty() && (needs_store || !is_away_()))
      return fail(Error{Problem::unavailable, std::move(reason)});
    const auto noted = with_note_of_names(transaction);  // Every write of a node passes here.
    return ledger_.transact(noted ? *noted : transaction);
  }

 private:
  KeyValue& ledger_;
  std::function<std::string()> refusal_;
  std::function<bool()> is_away_;
};

}  // namespace patchcensus
