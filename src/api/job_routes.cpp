#include <algorithm>

#include "api/documents.h"
#include "api/label_stream.h"
#include "api/routes.h"
#include "api/table_stream.h"
#include "census/patch_table.h"
#include "control/store_layout.h"
#include "regions/outlines.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr size_t max_key_bytes = 255;
constexpr double longest_wait_seconds = 600;

Response job_response(const JobStatus& status) {
  return json_response(document_of(status));
}

Response response_with_parts(const JobStatus& status, const Scheduler& scheduler) {
  Json document = document_of(status);
  if (status.job.state != JobState::pending) return json_response(document);
  for (const PartRecord& part : scheduler.parts_of(status.job)) {
    document["parts"].push_back(to_json(part));
  }
  return json_response(document);
}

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
    return call.control().region_desk.submit(submission, geojson, reply);
  }
  call.control().admission.submit(submission, reply);
}

// Why the job has no result to give, if it has none.
std::optional<Response> lack_of_result(const Result<JobStatus>& status) {
  if (!status) return problem_response(status.error());
  const JobRecord& job = status->job;
  if (job.state == JobState::pending) {
    return problem_response(409, fmt::format("The job {} is still pending; wait for it.", job.id));
  }
  if (job.state == JobState::failed) {
    return problem_response(409, fmt::format("The job {} failed: {}", job.id, job.error.message));
  }
  if (!job.expired) return std::nullopt;
  return problem_response(
      410, fmt::format("The result of job {} has expired; submit the job again.", job.id));
}

// The result may have expired since the ledger was asked, and then nothing is damaged.
void explain_unreadable(const Call& call, const Error& error) {
  call.context().loop.after({}, [call, error] {
    call.control().jobs.status(call.parts.front(), [call, error](const Result<JobStatus>& status) {
      call.exchange->respond(lack_of_result(status).value_or(problem_response(error)));
    });
  });
}

// `use` runs on a thread that may block.
void with_result(const Call& call, const std::function<void(const JobRecord&, ResultFile)>& use) {
  call.control().jobs.status(call.parts.front(), [call, use](const Result<JobStatus>& status) {
    if (auto lack = lack_of_result(status)) return call.exchange->respond(std::move(*lack));
    call.services.run_quick([call, use, job = status->job] {
      auto result = read_result(call.context().store, result_folder(job.id, job.attempt));
      result ? use(job, std::move(*result)) : explain_unreadable(call, result.error());
    });
  });
}

}  // namespace

void submit_census(const Call& call) {
  call.body.is_null() ? submit_large_census(call) : submit(call, false);
}

void submit_with_regions(const Call& call, const SharedGeoJson& geojson,
                         const std::string& geojson_hash) {
  submit(call, false, geojson, geojson_hash);
}

void submit_import(const Call& call) {
  submit(call, true);
}

void list_jobs(const Call& call) {
  const auto limit = call.target.number("limit", JobQuery().limit);
  if (!limit) return call.refuse(limit.error());
  const JobQuery query{call.target.text("user"), call.target.text("after"),
                       static_cast<uint32_t>(std::clamp<double>(*limit, 1, Jobs::max_page))};
  call.control().jobs.list(call.caller, query, call.replying([](const JobPage& page) {
    Json document = {{"jobs", Json::array()}};
    for (const JobStatus& status : page.jobs) document["jobs"].push_back(document_of(status));
    if (!page.next.empty()) document["next"] = page.next;
    return json_response(document);
  }));
}

void get_job(const Call& call) {
  const auto seconds = call.target.number("wait", 0);
  if (!seconds) return call.refuse(seconds.error());
  const std::chrono::duration<double> longest(std::min(*seconds, longest_wait_seconds));
  call.control().jobs.wait(call.caller, call.parts.front(),
                           std::chrono::duration_cast<Duration>(longest),
                           call.replying([call](const JobStatus& status) {
                             return call.target.query.contains("parts")
                                        ? response_with_parts(status, call.control().scheduler)
                                        : job_response(status);
                           }));
}

void cancel_job(const Call& call) {
  call.control().jobs.cancel(
      call.caller, call.parts.front(), call.replying([](const JobStatus& status) {
        if (status.job.state != JobState::done) return job_response(status);
        return problem_response(409, fmt::format("The job {} is done already.", status.job.id));
      }));
}

void get_result(const Call& call) {
  with_result(call, [call](const JobRecord& /*job*/, const ResultFile& result) {
    call.exchange->respond({200, {{"Content-Type", "application/json"}}, result.document + "\n"});
  });
}

void get_patches(const Call& call) {
  with_result(call, [call](const JobRecord& job, ResultFile result) {
    const Json request = Json::parse(job.request, nullptr, false);
    if (!request.contains("patches")) {
      return call.exchange->respond(problem_response(
          404, "That job kept no patch table; submit it with --keep-patches (\"patches\": true)."));
    }
    // The header says only which columns there are. Each part knows the rest.
    const TableForm columns{
        .cores = request.contains("edge_depth"),
        .map_cols = request.contains("labels") ? 1 : 0,
        .regions = request.contains("region_field") || request.contains("grid")};
    stream_table(call, std::move(result.table), patch_csv_header(columns));
  });
}

void get_job_regions(const Call& call) {
  call.control().jobs.status(call.parts.front(), [call](const Result<JobStatus>& status) {
    if (auto lack = lack_of_result(status)) return call.exchange->respond(std::move(*lack));
    const JobRecord& job = status->job;
    if (job.regions_key.empty()) {
      return call.refuse({Problem::not_found, "That job had no polygons; submit it with some."});
    }
    call.services.run_bulk([call, key = result_folder(job.id, job.attempt) + outlines_name] {
      auto geojson = read_promised(call.context().store, key, submit_again, outlines_as_geojson);
      if (!geojson) return explain_unreadable(call, geojson.error());
      call.exchange->respond(
          {200, {{"Content-Type", "application/geo+json"}}, std::move(*geojson)});
    });
  });
}

void get_labels(const Call& call) {
  with_result(call, [call](const JobRecord& job, const ResultFile& /*result*/) {
    if (!Json::parse(job.request, nullptr, false).contains("labels")) {
      return call.exchange->respond(problem_response(
          404, R"(That job kept no labelled map; submit it with --keep-labels ("labels": "id").)"));
    }
    stream_labels(call, result_folder(job.id, job.attempt),
                  [call](const Error& error) { explain_unreadable(call, error); });
  });
}

}  // namespace patchcensus
