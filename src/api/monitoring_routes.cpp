// /metrics, in Prometheus's text format. It asks the ledger nothing, so it answers in an outage,
// and it names no user and no map, so it needs no token.
#include "api/routes.h"
#include "cluster/messages.h"

namespace patchcensus {
namespace {

class Exposition {
 public:
  void family(std::string_view name, std::string_view type, std::string_view help) {
    name_ = fmt::format("patchcensus_{}", name);
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  void sample(std::string_view labels, auto value, std::string_view suffix = "") {
    text += fmt::format("{}{}{{{}}} {}\n", name_, suffix, labels, value);
  }

  void single(std::string_view name, auto value, std::string_view help) {
    family(name, name.ends_with("_total") ? "counter" : "gauge", help);
    text += fmt::format("{} {}\n", name_, value);
  }

  void histogram(const std::string& labels, const WaitHistogram& waits) {
    for (size_t i = 0; i < waits.at_most.size(); ++i) {
      sample(fmt::format(R"({},le="{}")", labels, WaitHistogram::bounds_seconds[i]),
             waits.at_most[i], "_bucket");
    }
    sample(labels + R"(,le="+Inf")", waits.count, "_bucket");
    sample(labels, waits.sum_seconds, "_sum");
    sample(labels, waits.count, "_count");
  }

  std::string text;

 private:
  std::string name_;
};

std::string label_of(JobKind kind) {
  if (kind == JobKind::import) return R"(kind="import")";
  if (kind == JobKind::index) return R"(kind="index")";
  return kind == JobKind::census ? R"(kind="census")" : R"(kind="small_census")";
}

void add_node(const Context& context, Exposition& out) {
  out.family("build_info", "gauge", "Workers serve only control nodes of their own format.");
  out.sample(fmt::format(R"(version="{}",format="{}")", PATCHCENSUS_VERSION, format_version), 1);
  const bool is_up = !context.ledger.is_lost() && check_founded(context.live()) &&
                     context.surroundings.store_refusal().empty();
  out.single("ledger_up", is_up ? 1 : 0, "Whether this node reaches a majority of the ledger.");
  if (context.meters.votes) {
    out.single("ledger_votes", context.meters.votes() ? 1 : 0,
               "Whether this node's member of the ledger votes in a quorum.");
  }
  const LedgerSpace space = context.surroundings.ledger_space();
  out.single("ledger_quota_bytes", space.quota_bytes, "The most that the ledger may hold.");
  out.single("ledger_used_bytes", space.used_bytes, "What its records and recent history take.");
  out.single("ledger_file_bytes", space.file_bytes, "Its database file, with the free pages.");
  out.single("ledger_full", space.is_full() ? 1 : 0, "Whether it is too full to take new jobs.");
  out.single("ledger_locked", space.alarm ? 1 : 0,
             "Whether etcd refuses all writes for lack of room.");
  out.single("workers", context.runner.live_workers().size(), "Workers that this node hears.");
}

void add_queue(const Control& control, Exposition& out) {
  const Context& context = control.context;
  const int64_t now_ms = context.surroundings.wall_clock_ms();
  uint64_t running = 0;
  uint64_t automatic = 0;
  int64_t oldest_census_ms = now_ms;
  for (const auto& [id, job] : context.live().pending) {
    automatic += job.record.is_automatic() ? 1 : 0;
    if (job.record.is_automatic()) continue;
    running += control.scheduler.is_running(job.record) ? 1 : 0;
    if (job.record.kind == JobKind::import || job.record.kind == JobKind::index) continue;
    oldest_census_ms = std::min(oldest_census_ms, job.record.submitted_ms);
  }
  out.single("jobs_queued", context.live().pending.size() - automatic - running,
             "The cluster's pending jobs that have not started.");
  out.single("jobs_running", running, "The cluster's pending jobs that have started.");
  out.single("queries_awaiting_workers", control.queries.count_awaiting_workers(),
             "Queries that wait on this node for a first worker.");
  out.single("automatic_jobs", automatic, "Pending index jobs of its own, which those leave out.");
  out.single("max_pending_jobs", context.settings.max_pending_jobs, "The ceiling on the two.");
  out.single("oldest_census_seconds", static_cast<double>(now_ms - oldest_census_ms) / 1000,
             "The age of the cluster's oldest pending census.");
}

void add_holdings(const LiveRecords& live, Exposition& out) {
  uint64_t map_bytes = 0;
  uint64_t barred = 0;
  for (const auto& [name, map] : live.maps) {
    map_bytes += map.record.size_bytes;
    barred += map.record.indexing.is_barred() ? 1 : 0;
  }
  out.single("maps_with_wrong_indexes", barred, "Maps that have lost theirs for a wrong answer.");
  out.single("maps", live.maps.size(), "The cluster's maps.");
  out.single("map_bytes", map_bytes, "Their size in the store.");
}

void add_store_check(const BackgroundCheck& check, Exposition& out) {
  out.family("store_losses", "gauge", "Objects that this node found so, and nobody has accepted.");
  for (size_t flaw = 0; flaw < flaw_names.size(); ++flaw)
    out.sample(fmt::format(R"(flaw="{}")", flaw_names[flaw]), check.losses()[flaw]);
  out.single("store_check_age_seconds", check.age() / std::chrono::seconds(1),
             "Running time since a check of the store last came to its end.");
  out.single("store_checked_objects_total", check.objects_read(), "What it has read for that.");
}

void add_jobs(const Meters& meters, Exposition& out) {
  out.single("submissions_accepted_total", meters.accepted, "Submissions answered with 202.");
  out.single("submissions_refused_total", meters.refused_for_now, "Those with 429 or 503.");
  out.single("requests_shed_total", meters.requests_shed, "Requests refused for a long wait.");
  out.single("takeovers_total", meters.takeovers, "Jobs taken from a silent control node.");
  out.family("jobs_ended_total", "counter", "Jobs that this node ended.");
  for (const auto& [kind, ends] : meters.kinds) {
    out.sample(label_of(kind) + R"(,outcome="done")", ends.done);
    out.sample(label_of(kind) + R"(,outcome="failed")", ends.failed);
    out.sample(label_of(kind) + R"(,outcome="bad_input")", ends.bad_input);
    out.sample(label_of(kind) + R"(,outcome="cancelled")", ends.cancelled);
  }
  out.family("job_queue_seconds", "histogram", "From a job's submission to an attempt's start.");
  for (const auto& [kind, waits] : meters.kinds) out.histogram(label_of(kind), waits.until_start);
  out.family("job_wait_seconds", "histogram", "From a job's submission until it was done.");
  for (const auto& [kind, waits] : meters.kinds) out.histogram(label_of(kind), waits.until_done);
}

void add_indexes(const IndexMeters& meters, Exposition& out) {
  out.single("faulty_indexes_total", meters.faulty,
             "Stored indexes that this node withdrew as missing or damaged.");
  out.family("automatic_jobs_ended_total", "counter", "The cluster's own that this node ended.");
  out.sample(R"(outcome="done")", meters.jobs.done);
  out.sample(R"(outcome="failed")", meters.jobs.failed + meters.jobs.bad_input);
  out.sample(R"(outcome="cancelled")", meters.jobs.cancelled);
  out.family("rechecks_total", "counter", "Answers from indexes that were computed again.");
  out.sample(R"(outcome="equal")", meters.rechecks_equal);
  out.sample(R"(outcome="different")", meters.rechecks_different);
  out.sample(R"(outcome="failed")", meters.rechecks_failed);
  out.single("automatic_core_seconds_total", meters.core_seconds, "Spent on those two.");
}

void add_queries(const QueryMeters& meters, Exposition& out) {
  out.family("queries_total", "counter", "Queries that this node ended.");
  out.sample(R"(outcome="answered")", meters.answered);
  out.sample(R"(outcome="bad_input")", meters.bad_input);
  out.sample(R"(outcome="refused")", meters.refused);
  out.sample(R"(outcome="over_rate")", meters.over_rate);
  out.sample(R"(outcome="failed")", meters.failed);
  out.single("query_layers_total", meters.layers, "Layers in the answers to queries.");
  out.single("query_reused_layers_total", meters.reused_layers, "Those that took no computing.");
  out.family("query_wait_seconds", "histogram", "From a query's arrival until it was answered.");
  out.histogram(R"(outcome="answered")", meters.until_answered);
}

void add_work(const Meters& meters, Exposition& out) {
  out.single("tasks_total", meters.tasks, "Tasks whose answers were used.");
  out.single("task_retries_total", meters.retries, "Tasks and jobs that were sent out again.");
  out.single("core_seconds_total", meters.core_seconds, "The processor time of the used tasks.");
  out.family("read_bytes_total", "counter", "What they read of maps, and from where.");
  out.sample(R"(source="cache")", meters.cache_bytes);
  out.sample(R"(source="store")", meters.store_bytes);
  out.single("uploaded_bytes_total", meters.uploaded_bytes, "What this node took for uploads.");
}

}  // namespace

void get_metrics(const Call& call) {
  Exposition out;
  add_node(call.context(), out);
  add_queue(call.control(), out);
  add_holdings(call.context().live(), out);
  add_store_check(call.control().background_check, out);
  add_jobs(call.context().meters, out);
  add_indexes(call.context().meters.indexes, out);
  add_queries(call.context().meters.queries, out);
  add_work(call.context().meters, out);
  call.exchange->respond({200, {{"Content-Type", "text/plain; version=0.0.4"}}, out.text});
}

}  // namespace patchcensus
