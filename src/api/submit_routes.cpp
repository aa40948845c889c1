// The ways to make a job: a census, an import, and the building of indexes.
#include "api/documents.h"
#include "api/job_body.h"
#include "api/routes.h"
#include "base/text.h"
#include "census/edit_options.h"

namespace patchcensus {
namespace {

// Room for 100,000 circles of 64 vertices.
constexpr uint64_t max_job_bytes = uint64_t{320} << 20;

Response acknowledgement(const JobStatus& status) {
  Response response = json_response(document_of(status), 202);
  response.headers["Location"] = "/v1/jobs/" + status.job.id;
  return response;
}

// Whether the job's maps must be read before it is accepted: to place shapes on them, or to compare
// them with each other.
bool needs_its_maps(const Json& request, const LiveRecords& live) {
  const Json raster = request.value("raster", Json());
  const bool is_pattern =
      raster.is_string() && raster.get<std::string>().find('*') != std::string::npos;
  if (const auto* map =
          raster.is_string() ? find_in(live.maps, raster.get<std::string>()) : nullptr) {
    // Only the manifest tells whether a legend fits, or how much a part of the map is distorted.
    const bool has_a_window = request.contains("window") || request.contains("bbox") ||
                              request.value("kind", Json()) == "focal";
    if (request.contains("legend") || map->record.may_have_codes_in_doubt ||
        (has_a_window && map->record.distortion.spoils().any()))
      return true;
  }
  return needs_placing(request) || !request.value("regions", Json()).is_null() || is_pattern ||
         (raster.is_array() && raster.size() > 1);
}

Result<TryOfCall> parse_try(std::string_view header) {
  if (header.empty()) return {};
  const auto parts = split(header, '/');
  const auto number = parts.size() == 2 ? parse_number<uint64_t>(parts[1]) : std::nullopt;
  if (number && !parts[0].empty()) return TryOfCall{std::string(parts[0]), *number > 1};
  return fail(Problem::bad_input,
              "A Patchcensus-Try is an id and the number of the try, such as 7f3a/1.");
}

void submit(const Call& call, JobKind kind, const JobPolygons& polygons = {}) {
  const bool is_census = kind == JobKind::census;
  const SharedGeoJson& geojson = polygons.geojson;
  const auto key = call.idempotency_key();
  if (!key) return call.refuse(key.error());
  Submission submission{call.caller,   *key, kind == JobKind::import, *call.body,
                        polygons.hash, {},   call.reserver()};
  submission.is_for_indexes = kind == JobKind::index;
  submission.shapes = polygons.shapes;
  const auto which = parse_try(call.exchange->head().try_of_call);
  if (!which) return call.refuse(which.error());
  submission.try_of_call = *which;
  const auto reply = [call](const Result<JobStatus>& status) {
    const int code = status ? 202 : status_of(status.error().problem);
    call.context().meters.accepted += code == 202 ? 1 : 0;
    call.context().meters.refused_for_now += code == 429 || code == 503 ? 1 : 0;
    if (status) return call.exchange->respond(acknowledgement(*status));
    // Only a 503 says that there may be a job, so nothing replaces it.
    if (code == 503) return call.refuse(status.error());
    const auto caller = caller_with(call.context().live(), call.caller.token_hash);
    if (!caller) return call.exchange->respond(problem_response(401, caller.error().message));
    call.refuse(status.error());
  };
  // Admission gives that refusal, unless the key has made a job already.
  if (const auto used = is_census ? check_all_is_used(*call.body, geojson) : Result<>(); !used) {
    submission.regions = fail(used.error());
    if (geojson || !submission.request.value("regions", Json()).is_null())
      name_region_field(submission.request);  // As that job's request was hashed.
  } else if (is_census && (geojson || needs_its_maps(*call.body, call.context().live()))) {
    submission.pulse = std::make_shared<Pulse>();
    call.exchange->when_gone([pulse = submission.pulse] { pulse->call_off(); });
    return call.run_in_turn(call.services.region_throttle, [=] {
      call.control().region_admission.submit(submission, geojson, reply);
    });
  }
  call.control().admission.submit(submission, reply);
}

}  // namespace

void submit_census(const Call& call) {
  with_job_body(call, max_job_bytes, [](const Call& parsed, const JobPolygons& polygons) {
    submit(parsed, JobKind::census, polygons);
  });
}

// A condition in the wrong place must not leave the import unconditional.
void submit_import(const Call& call) {
  if (!call.target.query.empty()) {
    return call.refuse(
        {Problem::bad_input,
         "An import takes no query; make if_revision and the rest members of its body."});
  }
  submit(call, JobKind::import);
}

void submit_index(const Call& call) {
  submit(call, JobKind::index);
}

}  // namespace patchcensus
