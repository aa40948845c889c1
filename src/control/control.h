// A control node's logic: it admits jobs, drives its share of them and answers for all of them.
//
// It sees the world only through the five things that it is given, and is used from the loop's
// thread. Stop the loop and wait for its offloads before destroying this.
#pragma once

#include "control/admission/admission.h"
#include "control/admission/region_admission.h"
#include "control/admission/upload_quota.h"
#include "control/check/background_check.h"
#include "control/earlier_records.h"
#include "control/garbage/collector.h"
#include "control/garbage/trash_review.h"
#include "control/indexes/index_keeper.h"
#include "control/jobs.h"
#include "control/ledger_while_fit.h"
#include "control/query/queries.h"
#include "control/scheduling/scheduler.h"
#include "control/spare_clock.h"
#include "control/token_expiry.h"
#include "control/tokens.h"

namespace patchcensus {

struct Control {
  // With this many threads for offloads, none of Control's ever waits for a thread.
  static constexpr int offload_threads =
      46 + LedgerSession::offload_threads + Context::trash_threads + Context::look_threads +
      TrashReview::offload_threads + Admission::offload_threads + RegionAdmission::offload_threads +
      Queries::offload_threads + EarlierRecords::offload_threads + BackgroundCheck::offload_threads;

  // Begins when the loop runs.
  Control(Loop& loop, KeyValue& key_value, Store& store, Runner& runner,
          const ControlSettings& settings, Surroundings surroundings = real_surroundings());
  Control(const Control&) = delete;
  Control& operator=(const Control&) = delete;

  LedgerWhileFit ledger_while_fit;
  Context context;
  TokenExpiry token_expiry{context};
  Tokens tokens{context, token_expiry};
  SpareClock spare_clock{context};
  Scheduler scheduler{context};
  MarkedChanges marked_changes{context};
  Jobs jobs{context, scheduler, marked_changes};
  Admission admission{context, jobs};
  UploadQuota upload_quota{context};
  std::shared_ptr<Placer> placer = std::make_shared<Placer>(context.store);
  RegionAdmission region_admission{context, jobs, admission, placer};
  Queries queries{context, jobs, placer};
  Collector collector{context};
  BackgroundCheck background_check{context};
  TrashReview trash_review{context};
  EarlierRecords earlier_records{context};
  IndexKeeper index_keeper{context};
};

}  // namespace patchcensus
