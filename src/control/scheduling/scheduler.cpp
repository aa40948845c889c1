#include "control/scheduling/scheduler.h"
#include "base/valid_text.h"
#include "control/store_layout.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/indexes/index_request.h"
#include "control/scheduling/ending.h"
#include "control/scheduling/live_parts.h"
#include "ledger/keys.h"
#include "store/circuit_breaker.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr size_t store_calls_at_once = 12;
constexpr size_t small_jobs_store_calls_at_once =
    32;  // Each makes two, which take 20 ms in a bucket.
constexpr size_t spare_store_calls = 4;
constexpr Duration store_patience = std::chrono::seconds(2);
constexpr Duration defer_after_being_stuck = std::chrono::minutes(1);
constexpr Duration source_patience = std::chrono::seconds(3);
constexpr size_t most_attempts_to_overlap = 128;
constexpr uint32_t most_patience = 50;
constexpr uint32_t index_slots = 1;

// Parts take some 2 KB a job in each heartbeat, so a job that is over before anyone looks sends
// none.
constexpr Duration parts_in_heartbeats_after = std::chrono::seconds(1);
constexpr size_t most_jobs_with_parts = 2;

// A heartbeat travels with the poll, and etcd refuses both if they pass 1.5 MiB. A byte of a
// sentence can take six in JSON.
constexpr size_t bytes_for_all_reasons = 96 << 10;
constexpr size_t most_bytes_of_parts = 64 << 10;

constexpr size_t most_jobs_for_exact_places = 200;
constexpr Duration keep_queue_order_for = 250ms;

// An older map is loaded into the caches once a job uses it.
constexpr size_t most_maps_expected = 128;

LiveMaps maps_with_names(const LiveRecords& live) {
  std::set<uint64_t> folders;
  std::vector<const Stored<MapRecord>*> maps;
  for (const auto& [name, map] : live.maps) {
    maps.push_back(&map);
    folders.insert(checksum(map.record.folder));
    for (const ListedIndex& index : map.record.indexing.listed)
      folders.insert(checksum(index.folder));
  }
  const size_t count = std::min(maps.size(), most_maps_expected);
  std::ranges::partial_sort(maps, maps.begin() + static_cast<std::ptrdiff_t>(count), std::greater(),
                            &Stored<MapRecord>::revision);
  LiveMaps found{.is_known = true, .folders = {folders.begin(), folders.end()}};
  for (size_t i = 0; i < count; ++i) {
    const MapRecord& map = maps[i]->record;
    found.newest.push_back({map.folder, {0, 0, map.shape.cols, map.shape.rows}});
  }
  return found;
}

LiveMaps with_maps_of_jobs(LiveMaps maps, const Table<JobRecord>& pending) {
  std::set<uint64_t> folders;
  for (const auto& [id, job] : pending) {
    for (const BoundMap& map : job.record.maps) folders.insert(checksum(map.folder));
    for (const BoundMap& map : job.record.further_inputs) folders.insert(checksum(map.folder));
    if (job.record.kind == JobKind::import) folders.insert(checksum(maps_area + id + "/"));
  }
  const std::vector<uint64_t> named = std::exchange(maps.folders, {});
  std::ranges::set_union(named, folders, std::back_inserter(maps.folders));
  return maps;
}

}  // namespace

Scheduler::Scheduler(Context& context)
    : context_(context),
      store_gate_(context.loop, store_calls_at_once, spare_store_calls),
      small_jobs_store_gate_(context.loop, small_jobs_store_calls_at_once, spare_store_calls),
      silence_(context.settings.poll_every),
      setbacks_(context.settings, context.surroundings.was_stopped_cleanly),
      uncounted_crash_(context.surroundings.last_crash) {}

// A node that is cut off from the workers or the store stops its heartbeats, and so gives its jobs
// to one that is not. It takes none either, so jobs do not circle while the fault is everybody's.
//
// A job that cannot read its own input while the store answers says nothing about the node. The
// heartbeats then go on, and offer only that job and the queue behind it. A suspect is alone
// already.
bool Scheduler::is_fit() const {
  const bool has_store = context_.surroundings.store_silence() < store_patience;
  return has_workers() && std::ranges::none_of(attempts_, [&](const auto& entry) {
           const auto& [id, attempt] = entry;
           return attempt->stuck_for() > store_patience &&
                  !(has_store && attempt->is_automatic()) &&
                  !(has_store && attempt->is_reading_own_input() && id != isolating_);
         });
}

bool Scheduler::has_stuck_job() const {
  return std::ranges::any_of(attempts_, [](const auto& entry) {
    return entry.second->stuck_for() > store_patience && !entry.second->is_automatic();
  });
}

bool Scheduler::is_mine(const JobRecord& job) const {
  return job.driver == context_.settings.node_name;
}

// A takeover starts the job afresh. So patience grows with each, or nodes that keep misjudging one
// another would pass a job around for ever.
Duration Scheduler::patience_with(const JobRecord& job) const {
  // If the job has crashed one node, its driver may be silent because it is reporting the next.
  const uint32_t patience = std::clamp(job.takeovers, 1U, most_patience) + job.crashes;
  // Two nodes without a store must not keep the job from a third that has one.
  const uint32_t deference = context_.loop.now() < defer_until_ ? 2 : 1;
  return deference * patience * context_.settings.take_over_after;
}

bool Scheduler::is_orphan(const JobRecord& job) const {
  // A node that dies takes its lane along. One missed heartbeat is then evidence enough.
  if (job.takeovers == 0 && job.crashes == 0 && context_.runner.has_lost_lane_of(job.driver) &&
      silence_.of(job) >= context_.settings.poll_every * 3 / 2) {
    return true;
  }
  return silence_.of(job) >= patience_with(job);
}

bool Scheduler::is_stuck_on_its_driver(const JobRecord& job) const {
  const Activity* activity = reported_activity(job);
  return activity &&
         std::chrono::milliseconds(activity->stuck_ms) >= store_patience + patience_with(job) &&
         !lacks_store() && is_fit();
}

// A node that isolates a suspect starts nothing else, so its queue is for the others to take.
bool Scheduler::is_set_aside(const JobRecord& job) const {
  const auto* heartbeat = find_in(context_.live().heartbeats, job.driver);
  return heartbeat && heartbeat->record.isolating != job.id &&
         !heartbeat->record.running.contains(job.id) &&
         context_.live().pending.contains(heartbeat->record.isolating) && is_fit();
}

// A job that has not started has no work to lose, and need not get stuck in its turn.
bool Scheduler::is_in_offered_queue(const Stored<JobRecord>& job) const {
  const auto* heartbeat = find_in(context_.live().heartbeats, job.record.driver);
  return heartbeat && heartbeat->record.offers_queue && heartbeat->revision > job.revision &&
         !heartbeat->record.running.contains(job.record.id) && !lacks_store() && is_fit();
}

bool Scheduler::has_queue() const {
  return std::ranges::any_of(context_.live().pending, [&](const auto& job) {
    return is_mine(job.second.record) && !attempts_.contains(job.first);
  });
}

bool Scheduler::lacks_store() const {
  return context_.surroundings.store_silence() >= store_silence_limit;
}

// A node that has lost the store still accepts jobs, as the store may be away for everybody, and
// says so in its heartbeat. A takeover throws away the work done so far, so it is worth it only
// once the outage has lasted as long as that work took.
bool Scheduler::is_kept_from_store(const JobRecord& job) const {
  const auto* heartbeat = find_in(context_.live().heartbeats, job.driver);
  if (!heartbeat || heartbeat->record.store_silence_ms == 0 || lacks_store() || !is_fit())
    return false;
  const std::chrono::milliseconds silence(heartbeat->record.store_silence_ms);
  const Activity* activity = reported_activity(job);
  const std::chrono::milliseconds age(activity ? activity->age_ms : 0);
  return silence >= store_silence_limit * (1 + job.takeovers) && silence >= age - silence;
}

// The same for an import's source. Nobody knows whether this node can reach it until it has tried,
// so the patience doubles each time.
bool Scheduler::is_kept_from_source(const JobRecord& job) const {
  const Activity* activity = reported_activity(job);
  if (!activity || activity->source_outage_ms == 0 || lacks_store() || !is_fit()) return false;
  const std::chrono::milliseconds outage(activity->source_outage_ms);
  return outage >= source_patience * (int64_t{1} << std::min(job.takeovers, 8U)) &&
         2 * activity->source_outage_ms >= activity->age_ms;
}

// An old heartbeat could make this node's next life count our death against a job that we no longer
// run, or make others take our jobs although the store is back.
bool Scheduler::has_outdated_heartbeat() const {
  const auto* heartbeat = find_in(context_.live().heartbeats, context_.settings.node_name);
  const auto is_pending = [&](const auto& job) {
    return context_.live().pending.contains(job.first);
  };
  return heartbeat && (!heartbeat->record.isolating.empty() ||
                       (heartbeat->record.store_silence_ms > 0 && !lacks_store()) ||
                       std::ranges::any_of(heartbeat->record.running, is_pending));
}

// Memory that was already in use is not the suspect's: a stopped job's last step may still hold it.
bool Scheduler::suspect_has_taken_much_memory() {
  if (isolating_.empty() || attempts_.size() > attempts_.count(isolating_)) {
    alone_with_little_memory_.clear();
    return false;
  }
  const bool is_much =
      context_.surroundings.memory_bytes() > context_.settings.memory.control_bytes();
  if (!is_much) alone_with_little_memory_ = isolating_;
  return is_much && alone_with_little_memory_ == isolating_;
}

std::optional<Put> Scheduler::heartbeat() {
  const Instant now = context_.loop.now();
  announced_ = 0;  // The last poll may have failed.
  const bool has_news = !attempts_.empty() || !isolating_.empty() || has_outdated_heartbeat();
  if (now < next_heartbeat_ || !has_news || !is_fit()) return std::nullopt;
  next_heartbeat_ = now + context_.settings.poll_every;
  HeartbeatRecord heartbeat{.setbacks = setbacks_.records(), .isolating = isolating_};
  heartbeat.uses_much_memory = suspect_has_taken_much_memory();
  heartbeat.offers_queue = now < offer_queue_until_ && has_queue();
  if (lacks_store()) heartbeat.store_silence_ms = context_.surroundings.store_silence() / 1ms;
  for (const auto& [id, attempt] : attempts_) {
    Activity& activity = heartbeat.running[id] = attempt->activity();
    activity.age_ms = attempt->age() / 1ms;
    activity.waiting_for =
        shortened(activity.waiting_for, bytes_for_all_reasons / attempts_.size());
    if (attempt->age() >= parts_in_heartbeats_after &&
        heartbeat.parts.size() < most_jobs_with_parts) {
      std::string parts = encode_parts(parts_here(id));
      if (parts.size() <= most_bytes_of_parts) heartbeat.parts[id] = std::move(parts);
    }
  }
  announced_ = unannounced_.size();
  return Put{keys::heartbeats + context_.settings.node_name, encode_record(heartbeat)};
}

// A node that kept an old list would contradict the others at each worker's every presence.
void Scheduler::tell_runner_of_maps() {
  const Revision known = context_.ledger.is_lost() ? absent : context_.ledger.revision();
  if (std::exchange(maps_told_at_, known) == known) return;
  if (known == absent) return context_.runner.expect_jobs_on({});
  if (const auto names = context_.live().names(); names_.lock() != names) {
    names_ = names;
    named_maps_ = maps_with_names(*names);
  }
  context_.runner.expect_jobs_on(with_maps_of_jobs(named_maps_, context_.live().pending));
}

void Scheduler::on_poll() {
  notice_crash();
  drop_moot_attempts();
  count_crash();
  if (crashing_) return;
  workers_ = context_.runner.worker_count();
  start_announced_jobs();
  for (const auto& [id, attempt] : attempts_) attempt->stop_index_of_lost_map();
  note_setbacks();
  fail_convicted_jobs();
  if (is_fit()) {
    silence_.observe(context_.live(), context_.loop.now());
  } else {
    silence_.forget();
  }
  if (has_workers() && has_stuck_job())
    defer_until_ = context_.loop.now() + defer_after_being_stuck;
  // An unfit node is fit again as soon as its stuck jobs are gone, which may be before its queue
  // is.
  if (has_stuck_job() && !lacks_store())
    offer_queue_until_ = context_.loop.now() + defer_after_being_stuck;
  fill_queues();
  reconcile();
}

void Scheduler::on_commit(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::pending)) continue;
    const auto* job = find_in(context_.live().pending, put.key.substr(keys::pending.size()));
    if (job && is_mine(job->record)) enqueue(*job);
  }
  reconcile();
}

// Nothing that this process computes from now on is to be trusted.
void Scheduler::notice_crash() {
  const auto job_id = context_.surroundings.job_that_crashed();
  if (!job_id || std::exchange(crashing_, true)) return;
  spdlog::error("Job {} has crashed this node.", *job_id);
  uncounted_crash_ = Crash{*job_id, context_.surroundings.life_id};
}

// Tried after each poll until one shows it, whichever node has the job by then.
void Scheduler::count_crash() {
  if (!uncounted_crash_ || counting_crash_) return;
  const auto plan = [this, crash = *uncounted_crash_]() -> Result<Transaction> {
    const auto* job = find_in(context_.live().pending, crash.job_id);
    if (!job || std::ranges::count(job->record.crash_ids, crash.id) > 0)
      return fail(Problem::not_found, "Nothing is left to count.");
    return counting_a_crash(context_, *job, crash.id);
  };
  if (plan()) {
    counting_crash_ = true;
    return context_.ledger.update(plan, [this](const Result<>&) { counting_crash_ = false; });
  }
  uncounted_crash_.reset();
  if (crashing_) context_.surroundings.on_crash_counted();
}

void Scheduler::start_announced_jobs() {
  if (!std::exchange(has_polled_, true)) {
    for (const auto& [id, job] : context_.live().pending) {
      if (is_mine(job.record)) inherited_.insert(id);
    }
  }
  for (; announced_ > 0; --announced_) {
    if (const auto attempt = unannounced_.front().lock()) attempt->start();
    unannounced_.pop_front();
  }
}

void Scheduler::note_setbacks() {
  const Instant now = context_.loop.now();
  const LiveRecords& live = context_.live();
  setbacks_.observe(live, now, context_.surroundings.store_silence());
  if (!has_workers() || context_.proof().is_checking_store()) return;
  for (const auto& [id, attempt] : attempts_) {
    if (live.pending.contains(id))
      setbacks_.note(id, attempt->work_done(), attempt->activity().waiting_for);
  }
  if (!attempts_.contains(isolating_)) {
    setbacks_.note(isolating_, 0, setbacks_.reason_to_pause(isolating_, now));
  }
}

// To run alone, a job of the cluster's own would hold up those of users. It is tried again later.
void Scheduler::fail_convicted_jobs() {
  std::map<std::string, Error> verdicts = setbacks_.verdicts();
  for (const std::string& id : setbacks_.suspects()) {
    if (context_.live().pending.at(id).record.is_automatic())
      verdicts[id] = {Problem::failed, "Control nodes died while they drove this job."};
  }
  for (const auto& [id, error] : verdicts) {
    Stored<JobRecord> job = context_.live().pending.at(id);
    if (job.record.cancelled || !failing_.insert(id).second) continue;
    job.record.passed_deadline = setbacks_.has_passed_deadline(id);
    spdlog::error("Job {}: {}", id, error.message);
    context_.ledger.transact(
        ending_as_failed(context_, job, error),
        [this, id = id](const Result<Answer>& /*or_we_try_again*/) { failing_.erase(id); });
  }
}

// A heartbeat may be that of a dead node, whose jobs are then orphans or gone.
bool Scheduler::is_another_node_isolating() const {
  const LiveRecords& live = context_.live();
  return std::ranges::any_of(live.heartbeats, [&](const auto& heartbeat) {
    const auto is_driven_by_it = [&](const auto& entry) {
      const JobRecord& job = entry.second.record;
      return job.driver == heartbeat.first && !is_mine(job) && !is_orphan(job);
    };
    return live.pending.contains(heartbeat.second.record.isolating) &&
           std::ranges::any_of(live.pending, is_driven_by_it);
  });
}

// One node at a time does this, so that the others go on with the other jobs. Says whether the
// suspect needs this node now. While it pauses it does not, and there may be no other sound node.
bool Scheduler::isolate_a_suspect() {
  const LiveRecords& live = context_.live();
  const auto may_take = [&](const std::string& id) {
    const auto* job = find_in(live.pending, id);
    return job && !job->record.cancelled && !job->record.is_automatic() &&
           (is_mine(job->record) || is_orphan(job->record) || is_kept_from_store(job->record) ||
            claiming_.contains(id));
  };
  const auto is_due = [&](const std::string& id) {
    return may_take(id) && setbacks_.reason_to_pause(id, context_.loop.now()).empty();
  };
  if (!may_take(isolating_)) isolating_.clear();
  if (isolating_.empty() && !is_another_node_isolating()) {
    // One that pauses comes last, or a guilty job would keep an innocent one from its trial.
    const auto suspects = setbacks_.suspects();
    auto next = std::ranges::find_if(suspects, is_due);
    if (next == suspects.end()) next = std::ranges::find_if(suspects, may_take);
    if (next != suspects.end()) isolating_ = *next;
  }
  if (isolating_.empty()) return false;
  if (attempts_.contains(isolating_) || claiming_.contains(isolating_)) return true;
  if (!is_due(isolating_)) return false;
  if (attempts_.empty() && claiming_.empty()) take(live.pending.at(isolating_));
  return true;
}

void Scheduler::take(const Stored<JobRecord>& job) {
  is_mine(job.record) ? start(job) : claim(job);
}

void Scheduler::drop_moot_attempts() {
  std::erase_if(attempts_, [this](const auto& entry) {
    const auto* job = find_in(context_.live().pending, entry.first);
    if (!crashing_ && job && job->revision == entry.second->fence()) return false;
    entry.second->stop();
    return true;
  });
}

void Scheduler::reconcile() {
  drop_moot_attempts();
  if (crashing_ || uncounted_crash_ || !has_workers() || isolate_a_suspect()) return;
  fill_slots(JobKind::small_census, context_.settings.small_census_slots);
  fill_slots(JobKind::census, context_.settings.census_slots);
  fill_slots(JobKind::import, context_.settings.import_slots);
  fill_slots(JobKind::index, index_slots);
}

void Scheduler::fill_slots(JobKind kind, uint32_t slots) {
  while (const auto id = shares_[kind].take_next(candidates(kind), slots)) {
    const Stored<JobRecord>& job = context_.live().pending.at(*id);
    queues_[kind][job.record.user].erase({job.created, *id});
    take(job);
  }
}

// All that an offer depends on comes with a poll or with time.
void Scheduler::fill_queues() {
  queues_.clear();
  for (const auto& [id, job] : context_.live().pending) {
    if (is_mine(job.record) || is_on_offer(job)) enqueue(job);
  }
}

void Scheduler::enqueue(const Stored<JobRecord>& job) {
  queues_[job.record.kind][job.record.user].emplace(job.created, job.record.id);
}

const Stored<JobRecord>* Scheduler::runnable(const std::string& id) const {
  const auto* job = find_in(context_.live().pending, id);
  return job && !job->record.cancelled && !setbacks_.is_suspect(id) ? job : nullptr;
}

bool Scheduler::is_on_offer(const Stored<JobRecord>& job) const {
  return is_orphan(job.record) || is_set_aside(job.record) || is_kept_from_store(job.record) ||
         is_kept_from_source(job.record) || is_stuck_on_its_driver(job.record) ||
         is_in_offered_queue(job);
}

// Each user's oldest job that waits and, if there is any, all that run.
std::vector<Contender> Scheduler::candidates(JobKind kind) {
  std::vector<Contender> found;
  for (auto& [user, queue] : queues_[kind]) {
    for (; !queue.empty(); queue.erase(queue.begin())) {
      const auto& [created, id] = *queue.begin();
      const auto* job = runnable(id);
      if (!job || job->created != created || attempts_.contains(id) || claiming_.contains(id))
        continue;
      if (!is_mine(job->record) && !is_on_offer(*job)) continue;
      if (awaits_older_index_job(context_.live(), *job)) continue;
      found.push_back({id, user, created});
      break;
    }
  }
  if (found.empty()) return found;
  const auto add_running = [&](const std::string& id) {
    if (const auto* job = runnable(id); job && job->record.kind == kind)
      found.push_back({id, job->record.user, job->created, /*running=*/true});
  };
  // On a bucket, a small job spends most of its time in ending, for which it needs no slot.
  const bool may_overlap =
      kind == JobKind::small_census && attempts_.size() < most_attempts_to_overlap;
  for (const auto& [id, attempt] : attempts_) {
    if (!may_overlap || !attempt->is_ending()) add_running(id);
  }
  std::ranges::for_each(claiming_, add_running);
  return found;
}

void Scheduler::start(const Stored<JobRecord>& job) {
  Gate& gate = job.record.kind == JobKind::small_census ? small_jobs_store_gate_ : store_gate_;
  const auto attempt = std::make_shared<Attempt>(context_, gate, job);
  attempts_[job.record.id] = attempt;
  // A job that this node's last life left may have killed it sooner than a heartbeat could name
  // the job. So this time the heartbeat goes first, and such a death is counted. It also
  // keeps other nodes from claiming, at this very moment, a job that has crashed a node.
  inherited_.erase(job.record.id) > 0 || job.record.crashes > 0 ? unannounced_.push_back(attempt)
                                                                : attempt->start();
}

void Scheduler::claim(const Stored<JobRecord>& job) {
  const std::string id = job.record.id;
  JobRecord claimed = job.record;
  claimed.driver = context_.settings.node_name;
  ++claimed.takeovers;
  claiming_.insert(id);
  Transaction transaction{.conditions = {{keys::pending + id, job.revision}},
                          .puts = {{keys::pending + id, encode_record(claimed)}}};
  if (job.record.crashes > 0 && is_orphan(job.record)) {
    // Its driver may be back, and have announced it. Running on both, it would crash both.
    const auto* heartbeat = find_in(context_.live().heartbeats, job.record.driver);
    transaction.conditions.push_back(
        {keys::heartbeats + job.record.driver, heartbeat ? heartbeat->revision : absent});
  }
  context_.ledger.transact(std::move(transaction), [this, id, from = job.record.driver](
                                                       const Result<Answer>& /*answer*/) {
    claiming_.erase(id);
    const auto* now = find_in(context_.live().pending, id);
    if (crashing_ || !now || !is_mine(now->record) || now->record.cancelled) return;
    spdlog::info("Job {} is taken over from {}.", id, from);
    ++context_.meters.takeovers;
    start(*now);
  });
}

const Activity* Scheduler::reported_activity(const JobRecord& job) const {
  const auto* heartbeat = find_in(context_.live().heartbeats, job.driver);
  if (is_mine(job) || !heartbeat) return nullptr;
  const auto found = heartbeat->record.running.find(job.id);
  return found == heartbeat->record.running.end() ? nullptr : &found->second;
}

// A part that is under way ends, for the time being, now.
std::vector<PartRecord> Scheduler::parts_here(const std::string& job_id) const {
  const double now = std::chrono::duration<double>(attempts_.at(job_id)->age()).count();
  std::vector<PartRecord> parts = context_.runner.parts(job_id);
  for (PartRecord& part : parts) {
    if (!part.worker.empty() && part.end_seconds == 0) part.end_seconds = now;
  }
  return parts;
}

std::vector<PartRecord> Scheduler::parts_of(const JobRecord& job) const {
  if (attempts_.contains(job.id)) return parts_here(job.id);
  const auto* heartbeat = find_in(context_.live().heartbeats, job.driver);
  if (!reported_activity(job) || !heartbeat->record.parts.contains(job.id)) return {};
  return decode_parts(heartbeat->record.parts.at(job.id));
}

bool Scheduler::is_running(const JobRecord& job) const {
  return attempts_.contains(job.id) || reported_activity(job) != nullptr;
}

// Every client of a long queue keeps asking for its place, so the order is kept for a moment.
uint64_t Scheduler::queue_position(const Stored<JobRecord>& job) const {
  const Table<JobRecord>& pending = context_.live().pending;
  const Instant now = context_.loop.now();
  if (pending.size() <= most_jobs_for_exact_places || now >= queue_orders_expire_) {
    queue_orders_.clear();
    queue_orders_expire_ = now + keep_queue_order_for;
  }
  const std::pair key(job.record.driver, job.record.kind);
  if (!queue_orders_.contains(key)) {
    std::vector<Contender> queue;
    for (const auto& [id, other] : pending) {
      if (!other.record.cancelled && other.record.kind == job.record.kind &&
          other.record.driver == job.record.driver) {
        queue.push_back({id, other.record.user, other.created, is_running(other.record)});
      }
    }
    queue_orders_.emplace(key, queue);
  }
  return queue_orders_.at(key).place_of({job.record.id, job.record.user, job.created});
}

JobStatus Scheduler::status_of(const Stored<JobRecord>& job) const {
  JobStatus status{job.record};
  if (job.record.state != JobState::pending) return status;
  if (job.record.cancelled) {
    status.activity.waiting_for =
        job.record.error.message + " It has stopped, and ends once the store has recorded that.";
    return status;
  }
  if (const auto attempt = attempts_.find(job.record.id); attempt != attempts_.end()) {
    status.activity = attempt->second->activity();
  } else if (const Activity* reported = reported_activity(job.record)) {
    status.activity = *reported;
  } else {
    status.queue_position = queue_position(job);
    status.activity.waiting_for = setbacks_.reason_to_pause(job.record.id, context_.loop.now());
  }
  if (!has_workers()) {
    status.activity.waiting_for =
        fmt::format("Too few workers are alive ({}, of {} needed); the job goes on when more join.",
                    workers_, context_.settings.min_workers);
  }
  return status;
}

}  // namespace patchcensus
