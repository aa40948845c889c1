// Turns what a user sent into a job, or says what is wrong with it. docs/reference/api.md has the
// fields.
#pragma once

#include "census/job.h"
#include "control/context.h"
#include "control/tokens.h"

namespace patchcensus {

struct Proposal {
  JobRecord job;            // Only what follows from the request.
  Transaction transaction;  // What must hold, and what else must happen, as the job is entered.
};

// A job's polygons, as the RegionAdmission has stored them. All is empty if it has none.
struct StoredRegions {
  std::string upload_id;
  std::string key;
  std::string map_version;  // In whose cell coordinates they are.
  uint64_t covered_cells = 0;
  uint64_t count = 0;
};

[[nodiscard]] tl::unexpected<Error> outdated_regions();

// After that refusal, unlike others of its Problem, the job is known not to have been entered.
[[nodiscard]] bool is_about_outdated_regions(const Error& refusal);

// Removes the field, leaving what another reader is to judge.
[[nodiscard]] Result<std::string> take_map_name(Json& request, const std::string& field);

struct JobOnMaps {
  Job job;
  std::vector<Stored<MapRecord>> maps;  // At least one.
};

// The request's "raster" is the name of a map, or a list of them.
[[nodiscard]] Result<JobOnMaps> job_on_maps(const LiveRecords& live, Json request);

[[nodiscard]] Result<Proposal> propose_census(const Context& context, Json request,
                                              const Result<StoredRegions>& regions);
[[nodiscard]] Result<Proposal> propose_import(const Context& context, const Caller& caller,
                                              Json request);

}  // namespace patchcensus
