// Reads the body of a job or a query. Its GeoJSON stays text, since it may be very large.
#pragma once

#include "api/call.h"

namespace patchcensus {

// A large body takes long, so this is not for the loop's thread.
[[nodiscard]] Result<JobBody> parse_job_body(std::string text);

// Refuses a parsed body of which a part would be ignored. Earlier releases accepted those, so a
// job's idempotency key is looked up first.
[[nodiscard]] Result<> check_all_is_used(const Json& request, const SharedGeoJson& geojson);

// As problem_response, but with 413 for a body that parse_job_body found too long.
[[nodiscard]] Response refusal_of_job(const Error& error);

struct JobPolygons {
  SharedGeoJson geojson;  // Null unless the body holds some.
  std::string hash;       // Of those, if the request has an idempotency key.
  SentShapes shapes;
};

// It runs on the loop's thread, in the user's turn. Call::body is then the rest of the request.
using UseJob = std::function<void(const Call& call, const JobPolygons& polygons)>;

[[nodiscard]] bool may_hold_geojson(std::string_view body);

// Either refuses the call or runs `use`.
void with_job_body(const Call& call, uint64_t most_bytes, const UseJob& use);

}  // namespace patchcensus
