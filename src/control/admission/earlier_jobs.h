// A job that is pending in an upgrade was admitted by fewer rules than this release has. It runs
// only if they would neither have refused it nor changed what it counts.
#pragma once

#include "analyses/analysis.h"
#include "ledger/live_records.h"

namespace patchcensus {

// What the ledger has of a job's inputs. Each legend is as in a MapRecord.
struct RecordsOfJob {
  std::vector<std::string> legends;
  std::string legend_of_mask;

  // What its "regions" meant when it was submitted, unless that has left the trash.
  std::optional<MapRecord> zones;
  RegionSetRecord set;
  // That of job_to_look_up, which may not be among the live ones.
  std::optional<JobRecord> earlier;
};

// The job whose regions a ranking names, although it may have taken other candidates.
[[nodiscard]] std::optional<std::string> job_to_look_up(const std::string& request);

[[nodiscard]] RecordsOfJob records_of(const Stored<JobRecord>& stored, const LiveRecords& live);

// Reads the store.
[[nodiscard]] Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                                         const RecordsOfJob& records);

}  // namespace patchcensus
