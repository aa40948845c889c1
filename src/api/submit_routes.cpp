// The two ways to make a job: a census, and an import.
#include "api/documents.h"
#include "api/geojson_body.h"
#include "api/routes.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

constexpr size_t max_key_bytes = 255;

// Room for 100,000 circles of 64 vertices.
constexpr uint64_t max_job_bytes = uint64_t{320} << 20;

Response acknowledgement(const JobStatus& status) {
  Response response = json_response(document_of(status), 202);
  response.headers["Location"] = "/v1/jobs/" + status.job.id;
  return response;
}

void submit(const Call& call, bool is_import, const SharedGeoJson& geojson = nullptr,
            const std::string& geojson_hash = "") {
  const auto& key = call.exchange->head().idempotency_key;
  if (key && (key->empty() || key->size() > max_key_bytes)) {
    return call.exchange->respond(problem_response(
        400, fmt::format("An Idempotency-Key must have from 1 to {} bytes.", max_key_bytes)));
  }
  const Submission submission{call.caller, key.value_or(""), is_import, call.body, geojson_hash};
  const auto reply = [call](const Result<JobStatus>& status) {
    const int code = status ? 202 : status_of(status.error().problem);
    call.context().meters.accepted += code == 202 ? 1 : 0;
    call.context().meters.refused_for_now += code == 429 || code == 503 ? 1 : 0;
    if (status) return call.exchange->respond(acknowledgement(*status));
    const auto caller = caller_with(call.context().live(), call.caller.token_hash);
    if (!caller) return call.exchange->respond(problem_response(401, caller.error().message));
    call.refuse(status.error());
  };
  if (!is_import && (geojson || !call.body.value("regions", Json()).is_null())) {
    return call.run_in_turn(call.services.region_throttle,
                            [=] { call.control().region_desk.submit(submission, geojson, reply); });
  }
  call.control().admission.submit(submission, reply);
}

void parse_and_submit(Call call, const std::string& text) {
  const auto whole = JsonView::of_object(text);
  if (!whole) return call.refuse(whole.error());
  SharedGeoJson geojson;
  std::string rest = "{";
  for (auto member = whole->begin(); member != whole->end(); ++member) {
    if (!geojson && (*member).is_object() && member.key().string() == "regions") {
      geojson = std::make_shared<std::string>((*member).text());
    } else if (rest.size() <= max_json_bytes) {
      rest += fmt::format("{}{}:{}", rest.size() > 1 ? "," : "", member.key().text(),
                          (*member).text().substr(0, max_json_bytes));
    }
  }
  rest += '}';
  if (rest.size() > max_json_bytes) {
    return call.exchange->respond(problem_response(
        413, fmt::format("Apart from its regions, a job may have {} bytes at most; send less.",
                         max_json_bytes)));
  }
  const auto request = parse_body(rest);
  if (!request) return call.refuse(request.error());
  call.body = *request;
  const bool may_repeat = geojson && call.exchange->head().idempotency_key;
  const std::string hash = may_repeat ? sha256_of(*geojson) : "";
  call.run_in_turn([call, geojson, hash] { submit(call, /*is_import=*/false, geojson, hash); });
}

}  // namespace

void submit_census(const Call& call) {
  if (call.body.is_null()) return with_geojson_body(call, max_job_bytes, parse_and_submit);
  submit(call, /*is_import=*/false);
}

void submit_import(const Call& call) {
  submit(call, /*is_import=*/true);
}

}  // namespace patchcensus
