// A job that is pending in an upgrade was admitted by fewer rules than this release has. It runs
// only if they would neither have refused it nor changed what it counts.
#pragma once

#include "analyses/analysis.h"
#include "ledger/live_records.h"

namespace patchcensus {

// Each legend is as in a MapRecord.
struct LegendsOfJob {
  std::vector<std::string> of_maps;
  std::string of_mask;
  std::string of_zones;
  std::string zones_folder;
};

[[nodiscard]] LegendsOfJob legends_saved_for(const JobRecord& job, const LiveRecords& live);

// Reads the store.
[[nodiscard]] Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                                         const LegendsOfJob& legends);

}  // namespace patchcensus
