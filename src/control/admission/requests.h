// Turns what a user sent into a job, or says what is wrong with it. docs/reference/api.md has the
// fields.
#pragma once

#include "control/admission/resolve.h"
#include "control/context.h"
#include "control/tokens.h"

namespace patchcensus {

struct Proposal {
  JobRecord job;            // Only what follows from the request.
  Transaction transaction;  // What must hold, and what else must happen, as the job is entered.
};

// Its transaction, which then also enters the job. Requires: the record is complete.
[[nodiscard]] Transaction entering_of(const Proposal& proposal);

// A job's polygons, as the RegionAdmission has stored them. All is empty if it has none.
struct StoredRegions {
  struct OfLayer {
    std::string key;
    PolygonCount count;
  };

  std::string upload_id;
  std::vector<std::string> map_versions;  // In whose cell coordinates they are.
  std::vector<OfLayer> layers;
  RegionSetRecord paged_set;  // If the job reads the pages of that set.
  bool is_private = false;
  std::map<std::string, std::string> inputs;  // See Placing::inputs.

  // Its edits, barriers and mask, and what Resolved::request ended with when they were placed.
  std::shared_ptr<const std::string> request_tail;
  std::string versions_in_tail;
};

[[nodiscard]] tl::unexpected<Error> outdated_regions();

// After that refusal, unlike others of its Problem, the job is known not to have been entered.
[[nodiscard]] bool is_about_outdated_regions(const Error& refusal);

[[nodiscard]] Result<Proposal> propose_census(const Context& context, const Caller& caller,
                                              Json request, const Result<StoredRegions>& regions);
[[nodiscard]] Result<Proposal> propose_import(const Context& context, const Caller& caller,
                                              Json request);

}  // namespace patchcensus
