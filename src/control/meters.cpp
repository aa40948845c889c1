#include "control/meters.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace patchcensus {
namespace {

// After a takeover the two times come from different clocks.
double seconds_since_submission(const JobRecord& job, int64_t wall_clock_ms) {
  return static_cast<double>(std::max<int64_t>(0, wall_clock_ms - job.submitted_ms)) / 1000;
}

void count_end(const JobRecord& job, KindMeters& meters) {
  const double seconds = seconds_since_submission(job, job.ended_ms);
  if (job.state == JobState::done) {
    ++meters.done;
    meters.until_done.add(seconds);
    return spdlog::info("Job {} is done after {:.3f} s.", job.id, seconds);
  }
  const Problem problem = job.error.problem;
  if (job.cancelled) {
    ++meters.cancelled;
  } else if (problem == Problem::damaged || problem == Problem::failed ||
             problem == Problem::unavailable) {
    ++meters.failed;
  } else {
    ++meters.bad_input;
  }
  spdlog::warn("Job {} failed after {:.3f} s: {}", job.id, seconds, job.error.message);
}

}  // namespace

void WaitHistogram::add(double seconds) {
  for (size_t i = 0; i < at_most.size(); ++i) at_most[i] += seconds <= bounds_seconds[i] ? 1 : 0;
  ++count;
  sum_seconds += seconds;
}

void QueryMeters::count(const Error* error, double seconds) {
  if (error == nullptr) {
    ++answered;
    until_answered.add(seconds);
  } else if (error->problem == Problem::overloaded || error->problem == Problem::unavailable) {
    ++refused;
  } else {
    ++(error->problem == Problem::damaged || error->problem == Problem::failed ? failed
                                                                               : bad_input);
  }
}

void Meters::on_start(const JobRecord& job, int64_t wall_clock_ms) {
  const double seconds = seconds_since_submission(job, wall_clock_ms);
  if (!job.is_automatic()) kinds[job.kind].until_start.add(seconds);
  const std::string what = job.kind == JobKind::import  ? "an import"
                           : job.kind == JobKind::index ? "the indexing"
                                                        : "a " + job.analysis;
  spdlog::info("Job {} starts after {:.3f} s: {} of {} for {}.", job.id, seconds, what,
               job.map_name, job.user);
}

void Meters::on_commit(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::ended)) continue;
    if (const auto job = decode_record<JobRecord>({put.key, put.value})) {
      count_end(job->record, job->record.is_automatic() ? indexes.jobs : kinds[job->record.kind]);
    }
  }
}

void Meters::on_computed(const Json& run) {
  core_seconds += run.value("core_seconds", 0.0);
  tasks += run.value("tasks", uint64_t{0});
  retries += run.value("retries", uint64_t{0});
  store_bytes += run.value("store_bytes_read", uint64_t{0});
  cache_bytes += run.value("cache_bytes_read", uint64_t{0});
}

}  // namespace patchcensus
