#include "control/scheduling/attempt.h"

#include <spdlog/spdlog.h>
#include "analyses/workloads.h"

#include "analyses/request_tail.h"
#include "base/working_for.h"
#include "census/report.h"
#include "cluster/timing.h"
#include "control/admission/long_requests.h"
#include "control/earlier_records.h"
#include "control/maps.h"
#include "control/scheduling/ending.h"
#include "control/store_layout.h"
#include "control/visible.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "store/circuit_breaker.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration store_retry_pause = 100ms;
constexpr Duration hang_limit_after_takeover = 3s;
constexpr Duration ledger_retry_pause = 20ms;

// The job has every output that it asked for, and the store has every part of those and its result.
Result<> check_result_is_whole(Store& store, const JobRecord& job, const std::string& folder,
                               const Outcome& outcome) {
  for (const auto& [name, kind] : job.outputs) {
    if (std::ranges::count(outcome.outputs, name, &StoredOutput::name) == 0) {
      return fail(Problem::failed, "The job made no output '{}'; please report this as a bug.",
                  name);
    }
  }
  return check_whole(store, folder, outcome.outputs, outcome.entries);
}

std::string document_of(const JobRecord& job, const Outcome& outcome) {
  if (!job.has_layers) return on_one_line(outcome.document);
  std::vector<LayerName> names;
  names.reserve(job.maps.size());
  for (const BoundMap& map : job.maps) names.push_back({map.name, map.version});
  return document_of_layers(names, outcome.layers, outcome.document.at("run"));
}

Result<> store_result(Store& store, const JobRecord& job, const std::string& attempt,
                      const Outcome& outcome) {
  const WorkingFor working(job.id);
  TRY(check_result_bytes(outcome.text_bytes()));
  const ResultFile result{document_of(job, outcome), outcome.outputs, outcome.entries};
  return write_result(store, result_folder(job.id, attempt), result);
}

// After an import, also learns from the new map what the ledger is to say about it.
Result<Manifest> check_stored(Store& store, const JobRecord& job, const std::string& attempt,
                              const Outcome& outcome) {
  const WorkingFor working(job.id);
  TRY(check_result_is_whole(store, job, result_folder(job.id, attempt), outcome));
  if (job.kind != JobKind::import) return Manifest{};
  return read_whole_map(store, map_folder(job.id, attempt));
}

}  // namespace

Attempt::Attempt(Context& context, Gate& store_gate, Stored<JobRecord> job)
    : context_(context),
      store_gate_(store_gate),
      job_(std::move(job)),
      request_(job_.record.request),
      started_(context.loop.now()) {}

void Attempt::start() {
  if (awaits_correction(job_.record)) return;  // That changes the record, which ends this attempt.
  // A queue of jobs that were all accepted in time could otherwise pass the quota many times over.
  const auto room = context_.result_usage.check_room(job_.record.user, context_.settings);
  if (!room && job_.record.kind != JobKind::import) return end_as_failed(room.error());
  if (job_.record.kind == JobKind::import) {
    stuck_on_ = context_.result_usage.reason_to_delay_import(job_.record.user, context_.settings);
    if (!stuck_on_.empty())
      return context_.loop.after(store_retry_pause, while_alive([this] { start(); }));
  }
  begin();
  context_.meters.on_start(job_.record, context_.surroundings.wall_clock_ms());
}

// A fresh stamp keeps workers from writing to a copy of the store, and from missing objects there.
// If they write nothing, the last one will do until they do miss something. This node still learns
// soon whether it may store the result.
void Attempt::begin() {
  const auto go_on = [this](const std::string& stamp) {
    stamp_ = stamp;
    job_.record.request_key.empty() ? compute() : load_request();
  };
  is_ending_ = false;
  Proof& proof = context_.proof();
  has_old_stamp_ = name_.empty() && !stuck_since_ && proof.is_current() &&
                   !proof.newest_stamp().empty() && job_.record.kind != JobKind::import &&
                   !may_have_parts(job_.record);
  if (has_old_stamp_) {
    proof.prove([](const Result<std::string>& /*a_doubt_stops_all_writes*/) {});
    return go_on(proof.newest_stamp());
  }
  proving_since_ = context_.loop.now();
  proof.prove(while_alive([this, go_on](const Result<std::string>& stamp) {
    if (!retries(stamp, &Attempt::begin)) go_on(*stamp);
  }));
}

template <class Work, class Then>
void Attempt::call_store(const Work& work, Then then) {
  const auto once = while_alive([this, then, ended = store_calls_ended_](const auto& outcome) {
    if (ended != store_calls_ended_) return;
    ++store_calls_ended_;
    begin_store_call_ = nullptr;
    then(outcome);
  });
  begin_store_call_ = [this, work, once] {
    // It may wait long for its place. If the calls of dropped attempts were still made on a store
    // that hangs, no live attempt would get to make its own, and so to notice that.
    const auto unless_dropped = [weak = weak_from_this(), work]() -> decltype(work()) {
      if (weak.expired()) return fail(Problem::failed, "The attempt was dropped.");
      return work();
    };
    return store_gate_.offload(job_.record.user, unless_dropped, once);
  };
  store_call_ = begin_store_call_();
  repeat_if_hung(store_call_, 0);
}

void Attempt::repeat_if_hung(const std::shared_ptr<const Gate::Call>& latest, uint32_t repeats) {
  const Duration left = timing::begin_again_after(repeats) - store_gate_.silence_of(*latest);
  if (left <= Duration{}) return repeat_if_hung(begin_store_call_(), repeats + 1);
  context_.loop.after(left, while_alive([this, latest, repeats, ended = store_calls_ended_] {
                        if (ended == store_calls_ended_) repeat_if_hung(latest, repeats);
                      }));
}

void Attempt::load_request() {
  is_loading_request_ = true;
  call_store([&store = context_.store, job = job_.record] { return read_long_request(store, job); },
             [this](const Result<std::string>& request) {
               if (retries(request, &Attempt::load_request)) return;
               is_loading_request_ = false;
               if (!request) return on_failure(request.error());
               request_ = *request;
               compute();
             });
}

void Attempt::compute() {
  computing_ = true;
  // Each computation has a folder of its own, which no late write of an earlier one can reach.
  name_ = context_.surroundings.random_id();
  context_.runner.start(
      order(), while_alive([this](Result<Outcome> outcome) { on_outcome(std::move(outcome)); }));
}

void Attempt::stop() {
  if (std::exchange(computing_, false)) context_.runner.stop(job_.record.id);
}

Order Attempt::order() const {
  const JobRecord& job = job_.record;
  const std::string probes = doubts_workers_ ? probe_folder(job.id, name_) : "";
  if (job.kind == JobKind::import) {
    return {.job_id = job.id,
            .kind = import_kind,
            .request = request_,
            .output_folder = map_folder(job.id, name_),
            .user = job.user,
            .stamp = stamp_,
            .probe_folder = probes,
            .max_stored_bytes = room_for_accepted_map(context_, job),
            .submitted_ms = static_cast<uint64_t>(job.submitted_ms)};
  }
  Order order{.job_id = job.id,
              .urgent = job.kind == JobKind::small_census,
              .kind = job.analysis,
              .request = request_,
              .output_folder = result_folder(job.id, name_),
              .regions_key = job.regions_key,
              .user = job.user,
              .stamp = stamp_,
              .probe_folder = probes,
              .submitted_ms = static_cast<uint64_t>(job.submitted_ms),
              .needs_usual_leaves = needs_usual_leaves_};
  for (const BoundMap& map : job.maps) {
    order.map_folders.push_back(map.folder);
    if (!job.has_layers) continue;
    const auto own = job.further_regions_keys.find(map.name);
    order.layers.push_back(
        {map.name, own == job.further_regions_keys.end() ? job.regions_key : own->second});
  }
  return order;
}

Activity Attempt::activity() const {
  const std::string& id = job_.record.id;
  Activity activity = computing_
                          ? Activity{context_.runner.progress(id), context_.runner.waiting_for(id)}
                          : Activity{result_ ? 1.0 : 0.0, stuck_on_};
  if (activity.waiting_for.empty() && seems_to_hang()) {
    activity.waiting_for = fmt::format("A step of this job on {} seems to hang; check the store.",
                                       context_.settings.node_name);
  }
  if (computing_ && job_.record.kind == JobKind::import) {
    activity.source_outage_ms = context_.runner.stuck_for(id) / 1ms;
  }
  activity.stuck_ms = std::max(stuck_for(), Duration{}) / 1ms;
  return activity;
}

uint64_t Attempt::work_done() const {
  return computing_ ? context_.runner.work_done(job_.record.id) : 0;
}

Duration Attempt::silence() const {
  if (computing_) return context_.runner.silent_for(job_.record.id);
  if (proving_since_) return context_.loop.now() - *proving_since_;
  return store_call_ ? store_gate_.silence_of(*store_call_) : Duration{};
}

// A job that has been taken over may have hung in this very step before. If each node took its time
// to notice, most of the hang would show neither in the job's status nor against its deadline.
bool Attempt::seems_to_hang() const {
  return silence() > (job_.record.takeovers > 0 ? hang_limit_after_takeover : timing::stuck_limit);
}

// Each takeover allows a step more time, so that a read which is merely slow ends on some node.
Duration Attempt::overdue_for() const {
  return silence() - timing::stuck_limit * (1 + job_.record.takeovers);
}

// While the store answers, an import can only be waiting for its source. Other nodes have more
// patience with that, so its activity tells it apart.
Duration Attempt::stuck_for() const {
  const Instant now = context_.loop.now();
  if (!computing_) return std::max(now - stuck_since_.value_or(now), overdue_for());
  if (job_.record.kind == JobKind::import &&
      context_.surroundings.store_silence() < store_silence_limit)
    return overdue_for();
  return std::max(context_.runner.stuck_for(job_.record.id), overdue_for());
}

void Attempt::on_outcome(Result<Outcome> outcome) {
  computing_ = false;
  if (!outcome) return on_failure(outcome.error());
  Json& document = outcome->document;
  document["run"]["seconds"] =
      std::chrono::duration<double>(context_.loop.now() - started_).count();
  context_.meters.on_computed(document["run"]);
  context_.usage.count_computing(job_.record.user, document["run"]);
  if (!job_.record.is_by_admin)
    hide_use_of_caches(document["run"],
                       Json::parse(json_of_request(job_.record.request), nullptr, false));
  result_ = std::make_shared<const Outcome>(std::move(*outcome));
  save();
}

void Attempt::save() {
  call_store([&store = context_.store, job = job_.record, name = name_,
              result = result_] { return store_result(store, job, name, *result); },
             [this](const Result<>& written) {
               if (written) return prove_saved();
               if (!retries(written, &Attempt::save)) end_as_failed(written.error());
             });
}

// The look comes after the stamp, so that it is at the store that is proven. That of an import can
// take long, and is made only once that has been.
void Attempt::prove_saved() {
  struct Outcomes {
    bool has_begun_look = false;
    std::optional<Result<std::string>> proven;
    std::optional<Result<Manifest>> saved;
  };
  is_ending_ = true;
  const auto both = std::make_shared<Outcomes>();
  const auto join = [this, both] {
    if (!both->proven || (both->has_begun_look && !both->saved)) return;
    on_saved(*both->proven ? *both->saved : fail(both->proven->error()));
  };
  const auto look = [this, both, join] {
    both->has_begun_look = true;
    call_store([&store = context_.store, job = job_.record, name = name_,
                result = result_] { return check_stored(store, job, name, *result); },
               [both, join](const Result<Manifest>& saved) {
                 both->saved = saved;
                 join();
               });
  };
  const bool is_import = job_.record.kind == JobKind::import;
  const auto on_stamped = [=] {
    if (!is_import) look();
  };
  const auto on_proven = [=, this](const Result<std::string>& stamp) {
    proving_since_.reset();
    both->proven = stamp;
    stamp&& is_import ? look() : join();
  };
  proving_since_ = context_.loop.now();
  context_.proof().prove_written(while_alive(on_stamped), while_alive(on_proven));
}

template <class T>
bool Attempt::retries(const Result<T>& outcome, void (Attempt::*step)()) {
  store_call_.reset();
  proving_since_.reset();
  if (outcome || !is_outage(outcome.error())) {
    stuck_since_.reset();
    stuck_on_.clear();
    return false;
  }
  if (!stuck_since_) stuck_since_ = context_.loop.now();
  stuck_on_ = outcome.error().message;
  context_.loop.after(store_retry_pause, while_alive([this, step] { (this->*step)(); }));
  return true;
}

void Attempt::on_saved(const Result<Manifest>& saved) {
  if (retries(saved, &Attempt::prove_saved)) return;
  // A worker's store may have turned into a copy during the job. The next stamp will tell it so,
  // or else its probe.
  if (!saved && saved.error().problem == Problem::damaged &&
      !incomplete_results_.add(saved.error())) {
    spdlog::warn("Job {} is computed again: {}", job_.record.id, saved.error().message);
    result_.reset();
    doubts_workers_ = true;
    return begin();
  }
  if (!saved) return end_as_failed(saved.error());
  if (job_.record.kind != JobKind::import) {
    return end([this] { return ending_as_done(context_, job_, name_); });
  }
  end_import(imported_map(*saved));
}

void Attempt::end_import(const MapRecord& map) {
  const auto again = [this, map] { end_import(map); };
  const auto on_read = [this, map, again](const Result<std::optional<Entry>>& freed) {
    if (!freed) return context_.loop.after(ledger_retry_pause, while_alive(again));
    // One node's word that a record is unreadable fails no job. It waits, as for any other fault.
    const Result<> readable = context_.live().check_readable(keys::maps + map.name).and_then([&] {
      const bool is_needed = *freed && job_.record.if_revision == absent;
      return is_needed ? decode_record<FreedRecord>(**freed).map([](const auto& /*record*/) {})
                       : Result<>();
    });
    stuck_on_ = readable ? "" : readable.error().message;
    if (!readable) return context_.loop.after(store_retry_pause, while_alive(again));
    try_to_end(ending_of_import(context_, job_, name_, map, *freed), again);
  };
  context_.ledger.get(keys::freed + keys::maps + map.name, while_alive(on_read));
}

MapRecord Attempt::imported_map(const Manifest& manifest) const {
  MapRecord map{.name = job_.record.map_name,
                .owner = job_.record.user,
                .version = job_.record.id,
                .folder = map_folder(job_.record.id, name_),
                .size_bytes = manifest.size_bytes(),
                .imported_ms = context_.surroundings.wall_clock_ms()};
  describe_grid(map, manifest.info);
  return map;
}

// An object also seems missing on a copy of the store that is younger than the job's stamp. So
// damage must show a second time, after a fresh proof. Likewise, a job is too large only if it is
// so with the leaves that it would get on a quiet cluster.
void Attempt::on_failure(const Error& error) {
  const bool may_pass =
      (error.problem == Problem::damaged &&
       (has_old_stamp_ || !std::exchange(has_met_damage_, true))) ||
      (error.problem == Problem::overloaded && !std::exchange(needs_usual_leaves_, true));
  if (!may_pass) return end_as_failed(error);
  spdlog::warn("Job {} is computed again: {}", job_.record.id, error.message);
  doubts_workers_ |= error.problem == Problem::damaged && !has_old_stamp_;
  begin();
}

void Attempt::end_as_failed(const Error& error) {
  end([this, error] { return ending_as_failed(context_, job_, error); });
}

void Attempt::end(const std::function<Transaction()>& plan) {
  try_to_end(plan(), [this, plan] { end(plan); });
}

// The scheduler drops this attempt as soon as the job's record is gone or changed, whoever did it.
// So whatever the answer, an attempt that is still alive after catching up must try again.
void Attempt::try_to_end(Transaction ending, const std::function<void()>& again) {
  const auto later = while_alive([this, again](const Result<>& /*caught_up*/) {
    context_.loop.after(ledger_retry_pause, while_alive(again));
  });
  context_.ledger.transact(std::move(ending),
                           while_alive([this, later](const Result<Answer>& /*answer*/) {
                             context_.ledger.catch_up(later);
                           }));
}

}  // namespace patchcensus
