// A job that is pending in an upgrade was admitted by the rules of an earlier release.
//
// One of 0.4.0 runs, unless this release would not pair its maps' classes or read its mask. An
// older one fails with that reason, and must be submitted again.
#pragma once

#include "analyses/analysis.h"
#include "ledger/live_records.h"

namespace patchcensus {

// Whether that job must pass check_earlier_job before it runs.
[[nodiscard]] bool is_of_earlier_release(const JobRecord& job);

// The saved legend of each of the job's maps, as in a MapRecord.
[[nodiscard]] std::vector<std::string> saved_legends_of(const JobRecord& job,
                                                        const LiveRecords& live);

// Reads the store.
[[nodiscard]] Result<> check_earlier_job(Store& store, const JobRecord& job, const Order& order,
                                         std::span<const std::string> legends);

}  // namespace patchcensus
