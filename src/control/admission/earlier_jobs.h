// A job that is pending in an upgrade was admitted by fewer rules than this release has. It runs
// only if they would neither have refused it nor changed what it counts.
#pragma once

#include "analyses/analysis.h"
#include "ledger/live_records.h"

namespace patchcensus {

// Each is as in a MapRecord, and is empty if the job's version of that map is gone.
struct LegendsOfJob {
  std::vector<std::string> of_maps;
  std::string of_mask;
  std::string of_zones;
};

[[nodiscard]] LegendsOfJob legends_saved_for(const JobRecord& job, const LiveRecords& live);

// Reads the store.
[[nodiscard]] Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                                         const LegendsOfJob& legends);

}  // namespace patchcensus
