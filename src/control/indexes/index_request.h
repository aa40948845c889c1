// Turns a request for indexes into a job. The job names only its maps. What they are to have is in
// their own records, so that it outlasts the job.
#pragma once

#include "control/admission/requests.h"
#include "control/indexes/listing.h"

namespace patchcensus {

// The body of POST /v1/indexes. It is for the maps' owner or an admin.
[[nodiscard]] Result<Proposal> propose_index(const Context& context, const Caller& caller,
                                             Json request);

// Only what follows from the maps.
[[nodiscard]] JobRecord index_job_for(std::span<const LiveMap> maps);

// Whether an older job is indexing one of its maps. It may leave nothing to do.
[[nodiscard]] bool awaits_older_index_job(const LiveRecords& live, const Stored<JobRecord>& job);

}  // namespace patchcensus
