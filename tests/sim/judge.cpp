#include "sim/judge.h"

#include <algorithm>

#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "sim/answers.h"
#include "sim/ledger.h"
#include "store/derived.h"
#include "store/stamps.h"

namespace patchcensus::sim {
namespace {

JobRecord job_in(const Put& put) {
  return decode_record<JobRecord>({put.key, put.value}).value().record;
}

bool is_same_end(const JobRecord& a, const JobRecord& b) {
  return a.state == b.state && a.attempt == b.attempt && a.error.message == b.error.message;
}

}  // namespace

Request& Judge::enter(Request request) {
  return requests_.emplace_back(std::move(request));
}

Judge::Known* Judge::job_that_writes(const std::string& key) {
  // A probe is the worker's own, and no part of the job's work.
  if (!scenario_.has_poison || key.find("_probes/") != std::string::npos) return nullptr;
  for (auto& [id, job] : jobs_) {
    if (key.starts_with(results_area + id)) return &job;
  }
  return nullptr;
}

bool Judge::before_worker_puts(Process& worker, const std::string& key) {
  using enum Poison;
  Known* job = job_that_writes(key);
  const Poison poison = job ? job->request->poison : none;
  if (poison == crashes || poison == kills_silently || poison == exhausts_workers) {
    world_.note("workers poisoned", worker.name());
    ++job->workers_killed;
  }
  if (poison == crashes) worker.crash_this_thread();
  if (poison == kills_silently) worker.kill();
  if (poison == exhausts_workers) worker.exhaust_memory();
  if (poison == meets_dying_workers && ++job->strokes_of_bad_luck <= 27) worker.kill();
  if (poison == meets_pausing_workers && ++job->strokes_of_bad_luck <= 6) {
    worker.swell_and_pause();
    job->swollen_workers.insert(&worker);
  }
  return poison != is_never_stored;
}

bool Judge::before_driver_puts(Process& driver, const std::string& key) {
  using enum Poison;
  // The collector writes that one, and not the job.
  Known* job = is_removal_notice(key) ? nullptr : job_that_writes(key);
  const Poison poison = job ? job->request->poison : none;
  if (poison == exhausts_drivers || poison == kills_drivers_silently) {
    world_.note("control nodes poisoned", driver.name());
    ++job->drivers_killed;
  }
  if (poison == exhausts_drivers) driver.exhaust_memory();
  if (poison == kills_drivers_silently) driver.kill();
  if (poison == meets_dying_drivers && ++job->strokes_of_bad_luck <= 12) driver.kill();
  if (poison == meets_stopping_drivers && ++job->strokes_of_bad_luck <= 30) driver.stop();
  return poison != is_never_stored;
}

void Judge::on_commit(const Transaction& transaction) {
  ++commits_;
  for (const Put& put : transaction.puts) {
    if (put.key.starts_with(keys::pending)) on_pending(job_in(put));
    if (put.key.starts_with(keys::ended)) on_ended(job_in(put));
    if (put.key.starts_with(keys::maps)) on_named(put);
    if (put.key == keys::hold) on_trash_reviewed();
    if (put.key.starts_with(keys::receipts)) {
      world_.require(receipts_.insert(put.key).second, "one key is one change", "{} was used twice",
                     put.key);
    }
  }
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::heartbeats)) live_.put({put.key, put.value});
  }
  for (const std::string& key : transaction.removals) {
    live_.erase(key);
    if (!key.starts_with(keys::pending)) continue;
    world_.require(jobs_.at(key.substr(keys::pending.size())).end > 0, "no job is lost",
                   "{} was removed without an end", key);
  }
  const auto* map = find_in(live_.maps, map_name);
  if (std::string version = map ? map->record.version : ""; version != versions_.back()) {
    versions_.push_back(std::move(version));
  }
}

void Judge::on_query_ended(const Request& request, const Result<std::string>& answer,
                           size_t began) {
  const auto was_meant_meanwhile = [&](const std::string& version) {
    return std::ranges::count(std::span(versions_).subspan(began - 1), version) > 0;
  };
  if (answer) {
    world_.note("queries answered", request.body.dump());
    const std::string version = Json::parse(*answer).at("run").at("maps").at(0).at("version");
    world_.require(was_meant_meanwhile(version), "a query sees every earlier change",
                   "a query counted the version {}", version);
    const Result<> right = check_query(*answer, request, *jobs_.at(version).request->source);
    return world_.require(right.has_value(), "exact answers", "a query was answered, but {}",
                          right ? "" : right.error().message);
  }
  const auto& [problem, message] = answer.error();
  const bool is_for_now = problem == Problem::unavailable || problem == Problem::overloaded;
  world_.note(is_for_now ? "queries refused for now" : "queries failed", message);
  const auto is_named = [&sentence = message](const std::string& key) {
    return sentence.find(key) != std::string::npos;
  };
  const bool is_true = problem == Problem::not_found ? was_meant_meanwhile("")
                       : problem == Problem::damaged ? std::ranges::any_of(damaged_keys_, is_named)
                                                     : is_for_now;
  world_.require(is_true, "a failure has a true reason", "a query failed: {}", message);
}

void Judge::on_named(const Put& put) {
  const MapRecord map = decode_record<MapRecord>({put.key, put.value}).value().record;
  if (const auto* now = find_in(live_.maps, map.name); now && now->record.version == map.version)
    return on_indexing_changed(now->record, map);
  world_.require(map.indexing.listed.empty(), "an index is its map's", "{} came with one",
                 map.version);
  if (live_.trash.contains(map.version)) world_.note("maps restored", map.folder);
  const uint64_t asked =
      live_.trash.contains(map.version) ? commits_ : jobs_.at(map.version).accepted;
  world_.require(!live_.maps.contains(map_name) || asked > named_by_,
                 "no old request undoes a newer one", "{} replaced a later map", map.version);
  const bool needed_a_free_name =
      asked != commits_ && jobs_.at(map.version).record.if_revision == absent;
  world_.require(!needed_a_free_name || last_named_ < asked, "no old request undoes a newer one",
                 "{} took a name that had not stayed free", map.version);
  named_by_ = asked;
  last_named_ = commits_;
  const auto removed = removed_keys_.lower_bound(map.folder);
  world_.require(removed == removed_keys_.end() || !removed->starts_with(map.folder),
                 "nothing live is collected", "{} got a name after its collection began",
                 map.folder);
}

void Judge::on_indexing_changed(const MapRecord& before, const MapRecord& map) {
  world_.require(!map.indexing.is_barred(), "exact answers", "a recheck of {} differed", map.name);
  world_.require(map.shown != absent && (before.shown == absent || before.shown == map.shown),
                 "an index changes no revision", "{} shows another", map.version);
  if (map.indexing.listed.size() < before.indexing.listed.size()) world_.note("indexes withdrawn");
  for (const ListedIndex& index : map.indexing.listed) {
    if (std::ranges::count(before.indexing.listed, index) > 0) continue;
    world_.note("indexes listed", index.folder);
    const Known& job = jobs_.at(index.folder.substr(indexes_area.size(), 16));
    world_.require(
        job.end == 0 && !job.record.cancelled && job.record.maps.at(0).version == map.version,
        "an index is its map's", "{} is another's, or came too late", index.folder);
    world_.require(objects_.contents.contains(index.folder + derived_head), "nothing partial",
                   "{} was listed without a head", index.folder);
  }
}

bool Judge::lacks_an_index() const {
  const auto* map = find_in(live_.maps, map_name);
  return scenario_.twist.has_indexes && map && map->record.indexing.listed.empty() &&
         map->record.indexing.due_clock_ms <= live_.clock.record.clock_ms;
}

Request* Judge::request_of(const JobRecord& job) {
  const Json asked = Json::parse(job.request);
  const auto made_it = [&](const Request& request) {
    if (asked.contains("synth")) return asked["synth"]["seed"] == request.number;
    if (job.kind != JobKind::import) return asked["max_classes"] == request.number;
    return job.input_folder == upload_folder(request.body.value("upload", ""));
  };
  return &*std::ranges::find_if(requests_, made_it);
}

void Judge::on_pending(const JobRecord& job) {
  if (const auto known = jobs_.find(job.id); known != jobs_.end()) {
    world_.note(job.cancelled ? "jobs stopped" : "takeovers", job.id + " by " + job.driver);
    return world_.require(known->second.end == 0, "no state moves back", "job {} is pending again",
                          job.id);
  }
  if (job.kind == JobKind::index) {
    world_.note(job.is_automatic() ? "automatic index jobs" : "index jobs", job.id);
    jobs_[job.id] = {.record = job, .request = &for_indexes_, .began = world_.now()};
    return;
  }
  Request& request = *request_of(job);
  world_.note("jobs", job.id + " on " + job.driver + " " + job.request);
  world_.require(request.job_id.empty(), "one key is one job", "one request made both {} and {}",
                 request.job_id, job.id);
  world_.require(!request.is_refused_for_good, "a refusal is final", "job {} was refused", job.id);
  const auto* map = find_in(live_.maps, map_name);
  world_.require(request.source || (map && map->record.version == job.maps.at(0).version),
                 "a job is bound to its map", "job {} is not on the current version", job.id);
  request.job_id = job.id;
  jobs_[job.id] = {.record = job, .request = &request, .accepted = commits_, .began = world_.now()};
}

void Judge::on_ended(const JobRecord& job) {
  Known& known = jobs_.at(job.id);
  const JobRecord before = std::exchange(known.record, job);
  world_.require(!job.expired || scenario_.control.result_expiry < 1h, "nothing live is collected",
                 "the result of job {} expired early", job.id);
  if (known.end > 0) {
    return world_.require(is_same_end(before, job) && job.expired, "a job ends once",
                          "job {} had ended, and was ended again", job.id);
  }
  known.end = ++ends_;
  known.ended_at = static_cast<Revision>(commits_) + 1;  // An empty ledger is at revision 1.
  if (job.state == JobState::done) {
    world_.note("jobs done", job.id);
    world_.counts["cost: milliseconds until jobs were done"] += (world_.now() - known.began) / 1ms;
    return job.kind == JobKind::index ? void() : check_answer(known);
  }
  world_.note(job.cancelled ? "jobs cancelled" : "jobs failed", job.id + " " + job.error.message);
  world_.require(is_true_reason(known), "a failure has a true reason", "job {} failed: {}", job.id,
                 job.error.message);
}

void Judge::check_answer(const Known& job) {
  const JobRecord& record = job.record;
  const Request& request = *job.request;
  const Result<> right =
      request.source
          ? check_import(objects_, map_folder(record.id, record.attempt), *request.source)
          : check_census(objects_, result_folder(record.id, record.attempt), request,
                         *jobs_.at(record.maps.at(0).version).request->source);
  if (right) return;
  world_.require(false,
                 right.error().problem == Problem::failed ? "exact answers" : "nothing partial",
                 "job {} is done, but {}", record.id, right.error().message);
}

bool Judge::is_true_reason(const Known& job) const {
  const Error& error = job.record.error;
  const auto mentions = [&](const std::string& words) {
    return error.message.find(words) != std::string::npos;
  };
  if (job.record.cancelled) return job.cancel_sent;
  if (job.record.is_automatic() && mentions("Control nodes died")) return true;
  if (error.problem == Problem::damaged) return std::ranges::any_of(damaged_keys_, mentions);
  if (error.problem == Problem::conflict) {
    if (job.record.if_revision == absent) return last_named_ > job.accepted;
    return job.request->source && live_.maps.contains(map_name) &&
           (job.request->body["overwrite"] == false || named_by_ > job.accepted);
  }
  // Nothing proves a silent killer guilty. Any other poison must be found out before the deadline.
  const Poison poison = job.request->poison;
  if (poison == Poison::kills_silently || poison == Poison::kills_drivers_silently ||
      poison == Poison::is_never_stored) {
    return mentions("made no progress") &&
           world_.now() - job.began >= scenario_.control.stall_limit &&
           (job.workers_killed + job.drivers_killed > 0 || poison == Poison::is_never_stored);
  }
  if (mentions("made no progress")) return false;
  if (mentions("control nodes died")) return job.drivers_killed > 0;
  // A pause is no crash, but the storm may have killed three of the workers that this job had
  // filled.
  if (poison == Poison::meets_pausing_workers) {
    return mentions("over their memory budget") &&
           std::ranges::count(job.swollen_workers, false, &Process::is_alive) >= 3;
  }
  return job.workers_killed > 0 && mentions("workers");
}

void Judge::on_acknowledged(const Request& request, const std::string& job_id) {
  world_.require(jobs_.contains(job_id), "acknowledged means committed",
                 "job {} was acknowledged, but is not in the ledger", job_id);
  world_.require(request.job_id == job_id, "one key is one job",
                 "a request made {} and was told {}", request.job_id, job_id);
}

void Judge::on_told(const JobRecord& told, uint64_t asked) {
  const auto known = jobs_.find(told.id);
  if (known == jobs_.end()) {
    return world_.require(false, "acknowledged means committed", "job {} is unknown", told.id);
  }
  const Known& job = known->second;
  if (told.state == JobState::pending) {
    return world_.require(job.end == 0 || job.end > asked, "no state moves back",
                          "job {} had ended, but was said to be pending", told.id);
  }
  world_.require(is_same_end(told, job.record), "a job ends once",
                 "the end that was told of job {} is not the ledger's", told.id);
  const auto marks = objects_.contents.lower_bound(marks_key(job.ended_at));
  const bool is_marked = marks != objects_.contents.end() && marks->first.starts_with(marks_folder);
  world_.require(told.passed_deadline || is_marked, "no state moves back",
                 "old disks could still undo the end that was told of job {}", told.id);
}

bool Judge::is_in_use(const std::string& key) const {
  const auto holds = [&](const std::string& folder) {
    return !folder.empty() && key.starts_with(folder);
  };
  const auto is_restorable = [&](uint64_t due_clock_ms) {
    return live_.clock.record.clock_ms < due_clock_ms;
  };
  const auto is_in_trash = [&](const auto& item) {
    return holds(item.second.record.folder) && is_restorable(item.second.record.due_clock_ms);
  };
  const auto needs = [&](const auto& entry) {
    const JobRecord& job = entry.second.record;
    if (job.state == JobState::pending && job.kind == JobKind::index)
      return holds(results_area + job.id) || holds(indexes_area + job.id);
    if (job.state == JobState::pending) {
      return std::ranges::any_of(job.maps, holds, &BoundMap::folder) || holds(job.input_folder) ||
             key == job.regions_key || holds(results_area + job.id) || holds(maps_area + job.id);
    }
    return job.state == JobState::done && (!job.expired || is_restorable(job.due_clock_ms)) &&
           holds(result_folder(job.id, job.attempt));
  };
  const auto is_of_map = [&](const auto& entry) {
    const MapRecord& map = entry.second.record;
    return holds(map.folder) ||
           std::ranges::any_of(map.indexing.listed, holds, &ListedIndex::folder);
  };
  return holds("identity/") || holds("ledger/") || key == "held" ||
         std::ranges::any_of(jobs_, needs) || std::ranges::any_of(live_.trash, is_in_trash) ||
         std::ranges::any_of(live_.maps, is_of_map) ||
         std::ranges::any_of(live_.uploads,
                             [&](auto& open) { return holds(upload_folder(open.first)); });
}

// It runs every job again, in attempts of which the former ledger's records say that they lost.
void Judge::let_a_successor_take_over() {
  world_.note("fault: another ledger takes over");
  objects_.contents[successors_folder + "marks"];
  for (const auto& [id, job] : jobs_) {
    const std::string key = result_folder(id, "successor") + "result";
    objects_.contents[key];
    successors_keys_.insert(key);
  }
}

// It ran every job again, and collected the maps that our ledger still shows in the trash.
void Judge::let_another_history_go_on() {
  world_.note("fault: a restored ledger takes over");
  held_until_clock_ms_ = live_.clock.record.clock_ms + scenario_.control.trash_expiry / 1ms;
  for (const auto& [id, job] : jobs_) {
    const std::string key = result_folder(id, "other") + "result";
    objects_.contents[key];
    other_historys_keys_.insert(key);
  }
  for (const auto& [id, item] : live_.trash) {
    if (objects_.contents.erase(head_of(item.record)) > 0) gone_from_trash_.insert(id);
  }
}

void Judge::on_trash_reviewed() {
  for (const std::string& id : gone_from_trash_) {
    const auto* item = find_in(live_.trash, id);
    world_.require(!item || item->record.lacks_objects ||
                       item->record.due_clock_ms <= live_.clock.record.clock_ms,
                   "a restore offers nothing that is gone", "{} is still in the trash", id);
  }
}

// A collector may break its generation's tripwire only once a notice has been refused
// (control/garbage/tripwire.h). The last part of a notice's key is that generation.
void Judge::on_put_refused(const std::string& key) {
  if (!is_removal_notice(key)) return;
  breakable_tripwires_.insert("ledger/tripwires" + key.substr(key.rfind('/')) + "/intact_");
}

void Judge::on_remove(const std::string& key) {
  if (Stamp::from_key(key)) return;
  world_.require(!successors_keys_.contains(key), "one ledger owns the store",
                 "{} was removed by a former ledger", key);
  const auto begins_key = [&](const std::string& start) { return key.starts_with(start); };
  if (std::ranges::any_of(breakable_tripwires_, begins_key))
    return world_.note("tripwires broken", key);
  world_.require(
      !other_historys_keys_.contains(key) || live_.clock.record.clock_ms >= held_until_clock_ms_,
      "a restore destroys nothing", "{} of another history was removed early", key);
  ++world_.counts["objects collected"];
  removed_keys_.insert(key);
  world_.require(!is_in_use(key), "nothing live is collected", "{} was removed", key);
}

std::vector<std::string> Judge::keys_of_live_maps() const {
  std::vector<std::string> keys;
  for (const auto& [name, map] : live_.maps) {
    const auto objects = objects_.list(map.record.folder);
    for (const ObjectInfo& object : *objects) keys.push_back(object.key);
  }
  return keys;
}

std::optional<std::string> Judge::any_garbage() const {
  for (const auto& [key, bytes] : objects_.contents) {
    if (!is_in_use(key)) return key;
  }
  return std::nullopt;
}

}  // namespace patchcensus::sim
