#include "control/scheduling/attempt.h"

#include <spdlog/spdlog.h>
#include "analyses/import/uploaded_geotiff.h"
#include "analyses/layer_orders.h"
#include "analyses/regions/region_attachments.h"
#include "analyses/workloads.h"

#include "analyses/request_tail.h"
#include "census/report.h"
#include "cluster/messages.h"
#include "cluster/timing.h"
#include "control/admission/earlier_jobs.h"
#include "control/admission/long_requests.h"
#include "control/maps.h"
#include "control/proof/confirming.h"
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

constexpr Duration hang_limit_after_takeover = 3s;
constexpr Duration longest_pause_after_a_stray = 10s;
constexpr Duration ledger_retry_pause = 20ms;

bool has_parts(const Outcome& outcome) {
  return !outcome.outputs.empty() || !outcome.entries.parts.empty();
}

// Those of which its result keeps a copy. Earlier releases gave no labels, and kept only the first.
std::set<std::string> keys_of_polygons(const JobRecord& job) {
  if (job.regions_key.empty()) return {};
  std::set<std::string> keys{job.regions_key};
  for (const auto& [map_name, key] : job.further_regions_keys) {
    if (has_label_of_grid(key)) keys.insert(key);
  }
  return keys;
}

// The job has every output that it asked for, and the store has every part of those and its result.
Result<> check_result_is_whole(Store& store, const JobRecord& job, const std::string& folder,
                               const Outcome& outcome) {
  for (const auto& [name, kind] : job.outputs) {
    if (std::ranges::count(outcome.outputs, name, &StoredOutput::name) == 0) {
      return fail(Problem::failed, "The job made no output '{}'; please report this as a bug.",
                  name);
    }
  }
  TRY(check_whole(store, folder, outcome.outputs, outcome.entries));
  bool has_all = true;
  for (const std::string& key : keys_of_polygons(job)) {
    auto has_polygons = check_slices_are_present(store, key_of_copy(key, folder));
    if (has_polygons) continue;
    if (is_outage(has_polygons.error())) return has_polygons;
    TRY(copy_region_set(store, key, folder));
    has_all = false;
  }
  if (has_all) return {};
  return fail(Problem::unavailable, "The job's polygons had to be stored again.");
}

std::string document_of(const JobRecord& job, const Outcome& outcome) {
  if (!job.has_layers) return on_one_line(outcome.document);
  std::vector<LayerName> names;
  names.reserve(job.maps.size());
  for (const BoundMap& map : job.maps)
    names.push_back({name_of_layer(job.request, names.size(), map.name), map.version});
  return document_of_layers(names, outcome.layers, outcome.document.at("run"));
}

Result<> store_result(Store& store, const JobRecord& job, const std::string& attempt,
                      const Outcome& outcome) {
  TRY(check_result_bytes(outcome.text_bytes()));
  const ResultFile result{document_of(job, outcome), outcome.outputs, outcome.entries};
  return write_result(store, result_folder(job.id, attempt), result);
}

}  // namespace

Attempt::Attempt(Context& context, Gate& store_gate, Stored<JobRecord> job)
    : context_(context),
      store_gate_(store_gate),
      job_(std::move(job)),
      request_(job_.record.request),
      started_(context.loop.now()) {}

void Attempt::start() {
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
    if (job_.record.kind == JobKind::index) return look_at_listed_indexes();
    job_.record.request_key.empty() ? judge_again() : load_request();
  };
  is_ending_ = false;
  Proof& proof = context_.proof();
  has_old_stamp_ = name_.empty() && !stuck_since_ && proof.is_current() &&
                   !proof.newest_stamp().empty() && job_.record.kind != JobKind::import &&
                   job_.record.kind != JobKind::index && !may_have_parts(job_.record);
  if (has_old_stamp_) {
    proof.prove([](const Result<std::string>& /*a_doubt_stops_all_writes*/) {});
    return go_on(proof.newest_stamp());
  }
  waiting_since_ = context_.loop.now();
  proof.prove(while_alive([this, go_on](const Result<std::string>& stamp) {
    if (!retries(stamp, &Attempt::begin)) go_on(*stamp);
  }));
}

void Attempt::load_request() {
  waiting_since_ = context_.loop.now();
  is_loading_request_ = true;
  call_store([&store = context_.store, job = job_.record] { return read_long_request(store, job); },
             [this](const Result<std::string>& request) {
               if (retries(request, &Attempt::load_request)) return;
               is_loading_request_ = false;
               if (!request) return on_failure(request.error());
               request_ = *request;
               judge_again();
             });
}

void Attempt::judge_again() {
  if (!is_of_earlier_release(job_.record)) return compute();
  is_loading_request_ = true;
  waiting_since_ = context_.loop.now();
  call_store(
      [&store = context_.store, job = job_.record, order = order(),
       legends = saved_legends_of(job_.record, context_.live())] {
        return check_earlier_job(store, job, order, legends);
      },
      [this](const Result<>& judged) {
        if (retries(judged, &Attempt::judge_again)) return;
        is_loading_request_ = false;
        judged ? compute() : on_failure(judged.error());
      });
}

void Attempt::compute() {
  computing_ = true;
  // Each computation has a folder of its own, which no late write of an earlier one can reach.
  name_ = context_.surroundings.random_id();
  const Order ordered = order();
  derived_ = ordered.derived;
  context_.runner.start(
      ordered, while_alive([this](Result<Outcome> outcome) { on_outcome(std::move(outcome)); }));
}

void Attempt::stop() {
  if (std::exchange(computing_, false)) context_.runner.stop(job_.record.id);
}

Order Attempt::order() const {
  const JobRecord& job = job_.record;
  if (job.kind == JobKind::index) return order_of_index();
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
    order.derived.push_back(derived_of(context_.live(), map));
    if (!job.has_layers) continue;
    const auto own = job.further_regions_keys.find(map.name);
    order.layers.push_back({name_of_layer(job.request, order.layers.size(), map.name),
                            own == job.further_regions_keys.end() ? job.regions_key : own->second});
  }
  return order;
}

Activity Attempt::activity() const {
  const std::string& id = job_.record.id;
  Activity activity = computing_
                          ? Activity{context_.runner.progress(id), context_.runner.waiting_for(id)}
                          : Activity{result_ ? 1.0 : 0.0, stuck_on_};
  if (indexes_.lacking > 0) {
    const auto built = static_cast<double>(indexes_.over.size());
    activity.progress =
        (built + activity.progress) / (built + static_cast<double>(indexes_.lacking));
  }
  if (activity.waiting_for.empty()) activity.waiting_for = last_stray_;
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
  return indexes_.cells + (computing_ ? context_.runner.work_done(job_.record.id) : 0);
}

Duration Attempt::silence() const {
  if (computing_) return context_.runner.silent_for(job_.record.id);
  return waiting_since_ ? context_.loop.now() - *waiting_since_ : Duration{};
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
  if (!outcome && job_.record.kind == JobKind::index) return on_index_failed(outcome.error());
  if (!outcome) return on_failure(outcome.error());
  Json& document = outcome->document;
  document["run"]["seconds"] =
      std::chrono::duration<double>(context_.loop.now() - started_).count();
  if (job_.record.is_automatic()) {
    context_.meters.indexes.core_seconds += document["run"].value("core_seconds", 0.0);
  } else {
    context_.meters.on_computed(document["run"]);
    context_.usage.count_computing(job_.record.user, document["run"]);
  }
  if (job_.record.kind == JobKind::index) {
    indexes_.core_seconds += document["run"].value("core_seconds", 0.0);
    return measure_index();
  }
  offer_for_a_recheck(*outcome);
  if (!job_.record.is_by_admin)
    hide_use_of_caches(document["run"],
                       Json::parse(json_of_request(job_.record.request), nullptr, false));
  result_ = std::make_shared<const Outcome>(std::move(*outcome));
  save();
}

// Only a job whose workers store nothing, and that needs no upload, can be run again after its end.
// Whatever its passes leave to each other goes to a folder that the collector takes for garbage.
void Attempt::offer_for_a_recheck(const Outcome& outcome) {
  const JobRecord& job = job_.record;
  if (std::ranges::all_of(derived_, &std::vector<Derived>::empty) || may_have_parts(job) ||
      !job.request_key.empty() || !job.further_inputs.empty() ||
      Json::parse(json_of_request(job.request), nullptr, false).contains("no_reuse") ||
      !context_.rechecks.wants_one_from("job"))
    return;
  Order again = order();
  again.derived = derived_;
  again.output_folder = index_folder(job.id, name_);
  again.probe_folder.clear();
  context_.rechecks.offer("job", {std::move(again), job.maps, whole_layers_of(outcome)});
}

void Attempt::save() {
  call_store([&store = context_.store, job = job_.record, name = name_,
              result = result_] { return store_result(store, job, name, *result); },
             [this](const Result<>& written) {
               if (written) return prove_saved();
               if (!retries(written, &Attempt::save)) end_as_failed(written.error());
             });
}

void Attempt::prove_saved() {
  is_ending_ = true;
  waiting_since_ = context_.loop.now();
  if (job_.record.kind == JobKind::import) return prove_map_saved();
  const std::string folder = result_folder(job_.record.id, name_);
  const auto look = [this, folder](const Reply<>& reply) {
    waiting_since_.reset();
    call_store([&store = context_.store, job = job_.record, folder,
                result = result_] { return check_result_is_whole(store, job, folder, *result); },
               reply);
  };
  const auto on_outcome = [this](const Result<>& stored) {
    on_saved(stored.map([] { return Manifest{}; }));
  };
  std::vector keys{has_parts(*result_) ? folder : result_key(folder)};
  for (const std::string& polygons : keys_of_polygons(job_.record))
    keys.push_back(key_of_copy(polygons, folder));
  prove_stored(context_, keys, while_alive(look), while_alive(on_outcome));
}

// A look at a map can take long, so each of these steps waits until the last has succeeded.
void Attempt::prove_map_saved() {
  const std::string folder = map_folder(job_.record.id, name_);
  const auto on_read = [this, folder](const Result<Manifest>& map) {
    if (!map) return on_saved(map);
    const auto on_seen = [this, map](const Result<>& seen) {
      on_saved(seen ? map : fail(seen.error()));
    };
    context_.proof().ask_others({folder, result_key(result_folder(job_.record.id, name_))},
                                /*are_stored=*/true, while_alive(on_seen));
  };
  const auto on_proven = [=, this](const Result<std::string>& stamp) {
    waiting_since_.reset();
    if (!stamp) return on_saved(fail(stamp.error()));
    const auto look = [&store = context_.store, folder, job = job_.record, name = name_,
                       result = result_] {
      return check_result_is_whole(store, job, result_folder(job.id, name), *result).and_then([&] {
        return read_whole_map(store, folder, /*with_pictures=*/true);
      });
    };
    call_store(look, on_read);
  };
  context_.proof().prove_written([] {}, while_alive(on_proven));
}

void Attempt::on_saved(const Result<Manifest>& saved) {
  if (retries(saved, &Attempt::prove_saved)) return;
  if (!saved && saved.error().problem == Problem::damaged &&
      (!missing_object_of(saved.error()).empty() || !spoilt_results_.add(saved.error()))) {
    return on_stray(saved.error());
  }
  if (!saved) return end_as_failed(saved.error());
  if (job_.record.kind != JobKind::import) {
    return end([this] { return ending_as_done(context_, job_, name_); });
  }
  end_import(imported_map(*saved), std::make_shared<const Manifest>(*saved));
}

// Some call has reached a copy of the store. The next stamp tells a worker if it still has one, or
// else its probe does. That is an outage, so only the job's deadline ends the tries.
void Attempt::on_stray(const Error& error) {
  spdlog::warn("Job {} is computed again: {}", job_.record.id, error.message);
  result_.reset();
  doubts_workers_ = true;
  if (++strays_ < failures_to_give_up) return begin();
  last_stray_ = error.message;
  stuck_since_ = context_.loop.now();  // Another node may take the job, as the calls may be ours.
  context_.loop.after(std::min(store_retry_pause * strays_ * strays_, longest_pause_after_a_stray),
                      while_alive([this] { begin(); }));
}

void Attempt::end_import(const MapRecord& map, const std::shared_ptr<const Manifest>& manifest) {
  const auto again = [=, this] { end_import(map, manifest); };
  const auto on_read = [=, this](const Result<std::optional<Entry>>& freed) {
    if (!freed) return context_.loop.after(ledger_retry_pause, while_alive(again));
    // One node's word that a record is unreadable fails no job. It waits, as for any other fault.
    const Result<> readable = context_.live().check_readable(keys::maps + map.name).and_then([&] {
      const bool is_needed = *freed && job_.record.if_revision == absent;
      return is_needed ? decode_record<FreedRecord>(**freed).map([](const auto& /*record*/) {})
                       : Result<>();
    });
    stuck_on_ = readable ? "" : readable.error().message;
    if (!readable) return context_.loop.after(store_retry_pause, while_alive(again));
    try_to_end(ending_of_import(context_, job_, name_, map, *freed, *manifest), again);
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
// damage must show a second time, after a fresh proof, and a majority must miss the object too.
// Likewise, a job is too large only if it is so with the leaves that it would get on a quiet
// cluster.
void Attempt::on_failure(const Error& error) {
  const std::string missing = missing_object_of(error);
  if (!name_.empty() && missing.find("/" + name_ + "/") != std::string::npos)
    return on_stray(error);
  const auto says_of_upload = [&](std::string_view words) {
    return !job_.record.input_folder.empty() && error.message.find(words) != std::string::npos;
  };
  const bool lacks_a_piece = says_of_upload("its piece ") && says_of_upload(" is missing");
  const bool is_damage = error.problem == Problem::damaged || says_of_upload("its piece ") ||
                         says_of_upload(" is missing");
  const bool may_pass =
      (is_damage && (has_old_stamp_ || !std::exchange(has_met_damage_, true))) ||
      (error.problem == Problem::overloaded && !std::exchange(needs_usual_leaves_, true));
  if (may_pass) {
    spdlog::warn("Job {} is computed again: {}", job_.record.id, error.message);
    doubts_workers_ |= is_damage && !has_old_stamp_;
    return begin();
  }
  std::vector<std::string> keys;
  if (!missing.empty()) keys = {missing};
  if (lacks_a_piece) keys = patterns_of_uploaded_files(Json::parse(request_, nullptr, false));
  if (keys.empty()) return end_as_failed(error);
  const auto on_outcome = [this, error](const Result<>& proven) {
    proven ? end_as_failed(error) : on_stray(proven.error());
  };
  prove_missing(context_, {job_.record.user, keys}, while_alive(on_outcome));
}

void Attempt::end_as_failed(const Error& error) {
  const auto on_outcome = [this, error](const Result<>& proven) {
    if (!proven) return on_stray(proven.error());
    end([this, error] { return ending_as_failed(context_, job_, error); });
  };
  const std::string key =
      error.problem == Problem::damaged ? unreadable_object_in(error.message) : "";
  if (key.empty()) return on_outcome({});
  prove_unreadable(context_, {job_.record.user, {key}}, while_alive(on_outcome));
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
