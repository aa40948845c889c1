// The ledger, for as long as this node's store is the cluster's.
//
// Everything that a control node does begins with the ledger. So a node that is cut off from it
// here admits nothing, answers nothing and sends no heartbeat, and the other nodes take over its
// jobs.
#pragma once

#include <functional>

#include "ledger/key_value.h"

namespace patchcensus {

class LedgerWhileFit final : public KeyValue {
 public:
  LedgerWhileFit(KeyValue& ledger, std::function<std::string()> refusal)
      : ledger_(ledger), refusal_(std::move(refusal)) {}

  [[nodiscard]] Result<Answer> transact(const Transaction& transaction) override {
    std::string reason = refusal_();
    if (reason.empty()) return ledger_.transact(transaction);
    return fail(Error{Problem::unavailable, std::move(reason)});
  }

 private:
  KeyValue& ledger_;
  std::function<std::string()> refusal_;
};

}  // namespace patchcensus
