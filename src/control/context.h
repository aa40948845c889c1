#pragma once

#include "cluster/runner.h"
#include "control/admission/ledger_quota.h"
#include "control/admission/result_usage.h"
#include "control/gate.h"
#include "control/indexes/rechecks.h"
#include "control/ledger_session.h"
#include "control/meters.h"
#include "control/settings.h"
#include "control/surroundings.h"
#include "control/usage.h"
#include "store/store.h"

namespace patchcensus {

// All that the parts of a control node share.
struct Context {
  Loop& loop;
  KeyValue& key_value;  // These two block, so they are for offloaded work.
  Store& store;
  Runner& runner;
  ControlSettings settings;
  Surroundings surroundings;
  LedgerSession ledger;
  Meters meters;
  ResultUsage result_usage{loop, key_value, store};
  LedgerQuota ledger_quota{*this};
  Usage usage{*this};
  Rechecks rechecks{*this};

  static constexpr int trash_threads = 2;
  Gate trash_gate{loop, trash_threads, /*spare=*/1};  // For looking at what is to be restored.

  static constexpr int look_threads = 16;
  Gate look_gate{loop, look_threads, /*spare=*/4};  // See proof/confirming.h.

  [[nodiscard]] const LiveRecords& live() const { return ledger.live(); }
  [[nodiscard]] Proof& proof() const { return *surroundings.proof; }
};

}  // namespace patchcensus
