#include <algorithm>
#include <cmath>

#include "analyses/request_tail.h"
#include "api/documents.h"
#include "api/routes.h"
#include "control/admission/long_requests.h"
#include "control/garbage/removal_notes.h"
#include "control/garbage/tombstones.h"

namespace patchcensus {
namespace {

constexpr double longest_wait_seconds = 600;

// Of a request's options once they are parsed. They have been checked, unlike a body.
constexpr uint64_t memory_per_stored_byte = 16;

// What the ledger spends on each job of a page, roughly.
constexpr Duration time_to_read_a_job = std::chrono::microseconds(40);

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

}  // namespace

void list_jobs(const Call& call) {
  const auto limit = call.target.number("limit", JobQuery().limit);
  if (!limit) return call.refuse(limit.error());
  if (*limit != std::floor(*limit)) {
    return call.refuse({Problem::bad_input, "'limit' must be a whole number."});
  }
  const JobQuery query{call.target.text("user"), call.target.text("after"),
                       static_cast<uint32_t>(std::clamp<double>(*limit, 1, Jobs::max_page))};
  call.services.throttle.charge(call.caller.user, query.limit * time_to_read_a_job);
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
  const std::chrono::duration<double> asked(std::min(*seconds, longest_wait_seconds));
  // The client counts from when it asked.
  const Duration longest =
      std::chrono::duration_cast<Duration>(asked) - (call.context().loop.now() - call.arrived);
  const auto stop_waiting = call.control().jobs.wait(
      call.caller, call.parts.front(), longest, call.replying([call](const JobStatus& status) {
        return call.target.query.contains("parts")
                   ? response_with_parts(status, call.control().scheduler)
                   : job_response(status);
      }));
  if (!stop_waiting) return;
  call.exchange->when_gone(
      [&loop = call.context().loop, stop_waiting] { loop.after({}, stop_waiting); });
  call.exchange->end_turn();  // Waiting costs the loop and the ledger nothing.
  call.context().ledger.reschedule_poll();
}

namespace {

Result<bool> is_request_kept(KeyValue& ledger, Store& store, const JobRecord& job) {
  TRY_ASSIGN(const auto tombstone, ledger.get(key_of_requests_tombstone(job)));
  TRY_ASSIGN(const auto clock, read_clock(ledger));
  if (!tombstone || !is_upload_kept(*tombstone, clock.record.clock_ms)) return false;
  const std::string folder = job.request_key.substr(0, job.request_key.rfind('/') + 1);
  return is_noted_as_removed(store, folder).map(std::logical_not());
}

}  // namespace

void get_job_request(const Call& call) {
  call.control().jobs.status(
      call.caller, call.parts.front(), [call](const Result<JobStatus>& status) {
        if (!status) return call.refuse(status.error());
        call.run_quick([call, job = status->job] {
          const auto whole = job.request_key.empty()
                                 ? Result<std::string>(job.request)
                                 : read_long_request(call.context().store, job, call.reserver());
          if (whole) {
            const auto reserved =
                call.reserve(memory_per_stored_byte * json_of_request(*whole).size());
            if (!reserved) return call.refuse(reserved.error());
            return call.exchange->respond(
                json_response(document_of_request(with_tail(*whole, nullptr))));
          }
          // An ended job's upload leaves the store in time.
          if (job.state == JobState::pending || whole.error().problem != Problem::damaged) {
            return call.refuse(whole.error());
          }
          const auto is_kept = is_request_kept(call.context().key_value, call.context().store, job);
          if (is_kept != false) return call.refuse(is_kept ? whole.error() : is_kept.error());
          call.exchange->respond(problem_response(
              410, fmt::format("The long options of job {} are no longer kept; see its result's "
                               "\"run\", if it has one.",
                               job.id)));
        });
      });
}

void cancel_job(const Call& call) {
  call.control().jobs.cancel(
      call.caller, call.parts.front(), call.replying([](const JobStatus& status) {
        if (status.job.state != JobState::done) return job_response(status);
        return problem_response(409, fmt::format("The job {} is done already.", status.job.id));
      }));
}

}  // namespace patchcensus
