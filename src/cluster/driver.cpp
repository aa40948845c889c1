#include "cluster/driver.h"

#include <spdlog/spdlog.h>
#include <bit>
#include <cmath>

#include "analyses/whole_query.h"
#include "base/working_for.h"

namespace patchcensus {
namespace {

void add_effort(Json& run, const Effort& effort, const std::vector<PartRecord>& timeline) {
  run["core_seconds"] = static_cast<double>(effort.cpu_microseconds) / 1e6;
  run["cache_misses"] = effort.cache_misses;
  run["reused_cells"] = effort.reused_cells;
  run["tiles"] = effort.tiles;
  run["tasks"] = effort.tasks;
  run["retries"] = effort.retries;
  run["store_reads"] = effort.store_reads;
  run["store_bytes"] = effort.bytes_of_store_reads;
  run["store_bytes_read"] = effort.store_bytes;
  run["cache_bytes_read"] = effort.cache_bytes;
  run["largest_summary_bytes"] = effort.largest_answer_bytes;
  for (const PartRecord& part : timeline) run["timeline"].push_back(to_json(part));
}

// An outcome is held until the store has it, which may take minutes.
Result<Outcome> measured_conclusion(const Workload& workload, const std::string& answer) {
  const auto meter = std::make_shared<MemoryMeter>();
  Result<Outcome> outcome = [&] {
    const MeteredMemory metered_memory(*meter);
    return workload.conclude(answer);
  }();
  meter->part.set(meter->held_bytes);
  if (outcome) outcome->meters.push_back(meter);
  return outcome;
}

double progress_with(double of_earlier_passes, const Lead& root) {
  if (root.cells_in_all() == 0) return of_earlier_passes;
  const double done =
      static_cast<double>(root.cells_done()) / static_cast<double>(root.cells_in_all());
  return std::lerp(of_earlier_passes, 1.0, done * root.workload()->share_of_the_rest());
}

}  // namespace

Driver::Driver(Runtime& runtime, DriverSettings settings)
    : runtime_(runtime),
      settings_(std::move(settings)),
      leads_(runtime),
      pools_(settings_.plan.pools) {
  runtime.on_store_wait = [this](const std::string& job_id) {
    if (on_store_wait) on_store_wait(job_id);
  };
  tick();
}

void Driver::start(const Order& order, std::function<void(Result<Outcome>)> done) {
  const bool found_driver_busy = !order.urgent && !order.needs_usual_leaves && is_busy();
  Drive drive{order, std::move(done), found_driver_busy, runtime_.loop.now()};
  const auto& started = jobs_[order.job_id] = std::make_shared<Drive>(std::move(drive));
  const auto best = best_lane();
  if (!best) return;
  // Only a query leaves a slow lane. If this node dies, a job's tasks must go with its own lane, or
  // the next driver's would stand behind them.
  Lane lane = *best;
  for (const auto& [other, heard] : workers_) {
    if (order.form != OrderForm::job && heard.size() >= workers_on(lane) &&
        timing::is_far_slower(runtime_.engine.lag(lane), runtime_.engine.lag(other)))
      lane = other;
  }
  place(started, lane);
}

bool Driver::is_busy() const {
  const auto is_large = [](const auto& job) { return !job.second->order.urgent; };
  return std::ranges::count_if(jobs_, is_large) >= timing::jobs_of_a_busy_driver;
}

void Driver::tick() {
  forget_silent_workers();
  assign_pools();
  tell_roots_of_pools();
  give_up_hung_roots();
  resume_jobs_that_await_memory();
  place_jobs();
  refuse_queries_that_found_no_worker();
  runtime_.loop.after(timing::driver_review_every, [this] { tick(); });
}

void Driver::forget_silent_workers() {
  const Instant now = runtime_.loop.now();
  for (auto& [lane, heard] : workers_) {
    const Duration timeout =
        timing::presence_timeout + timing::slack_for(runtime_.engine.lag(lane));
    std::erase_if(heard, [&](const auto& worker) { return now - worker.second > timeout; });
  }
  // After a partition, the first few workers to be heard must not pass for all of them.
  if (!best_lane()) listening_since_ = now;
  pools_.keep_only([&](const std::string& name) {
    return std::ranges::any_of(workers_,
                               [&](const auto& lane) { return lane.second.contains(name); });
  });
}

void Driver::tell_roots_of_pools() {
  for (const auto& [id, drive] : jobs_) {
    if (drive->root) drive->root->set_pools(live_pools(drive->lane));
  }
}

std::shared_ptr<const LivePools> Driver::live_pools(Lane lane) {
  auto& known = live_pools_[lane];
  if (known) return known;
  const auto heard = workers_.find(lane);
  LivePools live = pools_.live([&](const std::string& name) {
    return heard != workers_.end() && heard->second.contains(name);
  });
  if (!has_heard_everyone()) live.empty.clear();
  return known = std::make_shared<const LivePools>(std::move(live));
}

// Another control node usually takes the job over first, but there may be none.
void Driver::give_up_hung_roots() {
  for (const auto& [id, drive] : jobs_) {
    if (silent_for(id) <= timing::begin_again_after(drive->hangs)) continue;
    ++drive->hangs;
    drive->root.reset();
    drive->conclusion.reset();
    drive->concluding = false;
  }
}

// All roots together have one limit on memory. Of the jobs that had to make room, the oldest goes
// first until it ends, so each ends in its turn. That wait is a queue, and no fault.
void Driver::resume_jobs_that_await_memory() {
  std::vector<Drive*> waiting;
  for (const auto& [id, drive] : jobs_) {
    if (drive->awaits_memory_since) waiting.push_back(drive.get());
  }
  std::ranges::stable_sort(waiting, {}, &Drive::started);
  const bool is_first_place_free =
      outcome_of_first_.expired() &&
      std::ranges::none_of(jobs_, [](const auto& job) { return job.second->goes_first; });
  const auto next = std::ranges::find_if(waiting, [&](const Drive* drive) {
    const Duration waited = runtime_.loop.now() - drive->awaits_memory_since.value();
    return is_first_place_free ||
           (has_room_for_more_tasks() &&
            waited > timing::try_for_memory_after(drive->times_refused_memory));
  });
  if (next == waiting.end()) return;
  (*next)->awaits_memory_since.reset();
  (*next)->goes_first = is_first_place_free;
}

size_t Driver::workers_on(Lane lane) const {
  const auto heard = workers_.find(lane);
  return heard == workers_.end() ? 0 : heard->second.size();
}

// This node's own lane, unless another reaches over a tenth more workers.
std::optional<Lane> Driver::best_lane() const {
  Lane best = settings_.own_lane;
  for (const auto& [lane, heard] : workers_) {
    if (10 * workers_on(best) < 9 * heard.size()) best = lane;
  }
  return workers_on(best) > 0 ? std::optional(best) : std::nullopt;
}

// A running job starts again on the best lane if three quarters of the workers have lost its own.
bool Driver::must_move(const Drive& drive, Lane best) const {
  return 4 * workers_on(drive.lane) <= workers_on(best);
}

void Driver::place_jobs() {
  const auto lane = best_lane();
  if (!lane) return;
  for (const auto& [id, drive] : jobs_) {
    if (drive->awaits_memory_since) continue;
    if (drive->concluding || (drive->root && !must_move(*drive, *lane))) continue;
    place(drive, *lane);
  }
}

void Driver::refuse_queries_that_found_no_worker() {
  if (best_lane() || is_calling_the_roll()) return;
  for (const auto& [id, drive] : std::map(jobs_)) {
    if (drive->order.form != OrderForm::job && drive->attempts == 0 && jobs_.contains(id))
      finish(*drive, no_workers_for_a_query());
  }
}

void Driver::place(const std::shared_ptr<Drive>& drive, Lane lane) {
  if (++drive->attempts > 1)
    spdlog::info("Job {} starts again, on lane {}.", drive->order.job_id, lane);
  drive->lane = lane;
  drive->root = leads_.start(
      lane, drive->order, plan_for(*drive), std::nullopt,
      [this, weak = std::weak_ptr(drive)](Result<Product> product) {
        const auto same = weak.lock();
        if (!product) return on_root_failure(*same, product.error());
        if (on_bad_derived) std::ranges::for_each(product->effort.bad_derived, on_bad_derived);
        if (!same->root->workload()) return end_query(*same, *product);
        conclude(same, std::make_shared<Product>(std::move(*product)));
      },
      live_pools(lane), /*scope=*/nullptr, drive->goes_first);
}

// A worker has concluded it already.
void Driver::end_query(Drive& drive, const Product& product) {
  auto outcome = outcome_of_query(std::max<size_t>(drive.order.layers.size(), 1), product.bytes);
  if (!outcome && !drive.failed_merges.add(outcome.error())) return drive.root.reset();
  if (outcome) add_effort(outcome->document["run"], product.effort, {});
  if (outcome) outcome->trace = product.effort.trace;
  finish(drive, std::move(outcome));
}

// Until every live worker has had time to announce itself, no pool can be called empty.
bool Driver::has_heard_everyone() const {
  return !workers_.empty() && runtime_.loop.now() - listening_since_ >= timing::presence_timeout;
}

PlanSettings Driver::plan_for(Drive& drive) const {
  PlanSettings plan = settings_.plan;
  plan.pools = pools_.count();
  if (has_heard_everyone()) plan.empty_pools = pools_.empty_pools();
  if (!drive.is_later_pass) {
    drive.wanted_leaves =
        std::max(leaves_per_pool * plan.pools, 2 * std::bit_floor(pools_.cores()));
    const auto& maps = drive.order.map_folders;
    drive.cuts_by_cost = !maps.empty() && maps_.is_cut_by_cost(maps.front(), plan.pools);
  }
  plan.cuts_by_cost = drive.cuts_by_cost;
  plan.wanted_leaves = drive.wanted_leaves;
  plan.is_busy = drive.found_driver_busy;
  return plan;
}

void Driver::on_lane_up(Lane lane) {
  if (workers_.empty()) listening_since_ = runtime_.loop.now();
  workers_[lane] = {};
  most_lanes_ = std::max(most_lanes_, workers_.size());
  runtime_.lanes_up.insert(lane);
  roll_call_ends_ = runtime_.loop.now() + timing::roll_call_takes;
  runtime_.engine.send(lane, workers_address, encode(RollCall{}));
}

void Driver::on_lane_down(Lane lane) {
  workers_.erase(lane);
  runtime_.lanes_up.erase(lane);
  for (const auto& [id, drive] : jobs_) {
    if (drive->lane == lane && !drive->concluding) drive->root.reset();
  }
  place_jobs();
}

void Driver::on_message(Lane lane, std::string bytes) {
  auto message = decode_message(bytes);
  if (!message) return;
  if (const auto* probe = std::get_if<Probe>(&*message)) return probes_.on_probe(lane, *probe);
  if (const auto* ban = std::get_if<QueryBan>(&*message); ban != nullptr && on_ban)
    return on_ban(ban->query, ban->error);
  if (const auto* lost = std::get_if<LaneLost>(&*message)) return on_lane_lost(*lost);
  const auto* presence = std::get_if<Presence>(&*message);
  presence != nullptr ? on_presence(lane, *presence) : leads_.deliver(lane, *message);
}

void Driver::on_presence(Lane lane, const Presence& worker) {
  // While this node has the folder, other workers probably have it too.
  if (worker.leaving && !(worker.takes_queries && runtime_.is_store_away())) {
    workers_[lane].erase(worker.name);
    live_pools_.erase(lane);
    // It may have left for the lack of a stamp that a restored store will never have.
    if (std::string key = runtime_.newest_stamp(); !key.empty()) {
      runtime_.engine.send(lane, worker.address, encode(NewestStamp{std::move(key)}));
    }
    return;
  }
  has_met_assigned_workers_ |= worker.news_checksum != 0 && !pools_.knows(worker.name);
  if (!pools_.hear(worker)) return;
  const bool is_new = workers_[lane].insert_or_assign(worker.name, runtime_.loop.now()).second;
  if (is_new || worker.share.pools == 0) live_pools_.erase(lane);
  if (worker.share.pools == 0 || (is_new && workers_on(lane) == 1)) assign_pools_soon();
  if (lane != best_lane() || !maps_.is_known) return;
  // Told of too few partners, it would fetch their shards too.
  if (worker.news_checksum != 0 && has_met_assigned_workers_ && !has_heard_everyone()) return;
  if (!worker.share.is_sound_for(seats_for(worker.cores))) return;
  if_there_is_time_for_seating([&] {
    if (worker.news_checksum != maps_checksum_ + pools_.checksum_of_partners(worker)) {
      send_assignment(lane, worker.address, worker.share, worker.share);
    }
  });
}

// If it has the lane again already, its next presence there says so.
void Driver::on_lane_lost(const LaneLost& lost) {
  const auto heard = workers_.find(lost.lane);
  if (heard != workers_.end() && heard->second.erase(lost.worker) > 0) live_pools_.erase(lost.lane);
}

void Driver::assign_pools_soon() {
  if (std::exchange(is_assignment_due_, true)) return;
  runtime_.loop.after(timing::assign_new_workers_after, [this] {
    assign_pools();
    place_jobs();
  });
}

// Work that seems to take very long is more likely a pause of this process.
void Driver::if_there_is_time_for_seating(const std::function<void()>& work) {
  const Instant began = runtime_.loop.now();
  if (seating_paid_until_ > began + timing::longest_seating) return;
  work();
  const Duration took = std::min(runtime_.loop.now() - began, 2 * timing::longest_seating);
  seating_paid_until_ = std::max(seating_paid_until_, began) + 2 * took;
}

void Driver::share_ban(const std::string& query, const Error& error) {
  for (const Lane lane : runtime_.lanes_up)
    runtime_.engine.send(lane, control_address, encode(QueryBan{query, error}));
}

void Driver::expect_jobs_on(const LiveMaps& maps) {
  if (maps == maps_) return;
  maps_ = maps;
  maps_checksum_ = checksum_of(maps);
}

// An assignment that is lost shows in the worker's next presence, and is then made again.
void Driver::assign_pools() {
  is_assignment_due_ = false;
  live_pools_.clear();
  const auto lane = best_lane();
  if (!lane) return;
  std::vector<Pools::Move> moves;
  if_there_is_time_for_seating([&] { moves = pools_.rebalance(has_heard_everyone()); });
  for (const Pools::Move& move : moves) {
    if_there_is_time_for_seating([&] { send_assignment(*lane, move.address, move.from, move.to); });
  }
}

void Driver::send_assignment(Lane lane, const std::string& address, const PoolShare& from,
                             const PoolShare& to) {
  runtime_.engine.send(lane, address,
                       encode(Assignment{from, to, settings_.plan.grain_side, maps_,
                                         pools_.partners_of(address, to)}));
}

// An answer that does not add up may come from one worker's bad memory. Lower in the tree, the
// parent then asks for the whole branch again, and here the driver does the same.
void Driver::on_root_failure(Drive& drive, const Error& error) {
  if (is_short_of_room(error)) {
    spdlog::info("Job {} makes room in memory for others, and starts again later.",
                 drive.order.job_id);
    ++drive.times_refused_memory;
    drive.awaits_memory_since = runtime_.loop.now();
    return drive.root.reset();
  }
  if (drive.found_driver_busy && is_past_task_limit(error)) {
    return finish(drive, fail(Error{Problem::overloaded, error.message}));
  }
  const bool is_of_merge =
      error.problem == Problem::failed && drive.root->workload() && !drive.root->has_given_up();
  if (!is_of_merge || drive.failed_merges.add(error)) return finish(drive, fail(error));
  spdlog::warn("Job {}: {}", drive.order.job_id, error.message);
  drive.root.reset();
  place_jobs();
}

void Driver::conclude(const std::shared_ptr<Drive>& drive,
                      const std::shared_ptr<const Product>& product) {
  drive->concluding = true;
  const auto work = for_job(drive->order.job_id, [workload = drive->root->workload(), product] {
    return measured_conclusion(*workload, product->bytes);
  });
  const auto begin = [=, this, weak = std::weak_ptr(drive)](const MergeQueue::Leave& leave) {
    const auto waiting = weak.lock();
    if (!waiting) return leave();
    const auto end = [=, this, hangs = waiting->hangs](Result<Outcome> outcome) {
      const auto same = weak.lock();
      if (same && same->hangs == hangs) on_conclusion(same, product, std::move(outcome));
      leave();
    };
    waiting->conclusion =
        HangWatch::while_wanted(runtime_.steps.offload(waiting->order.user, work, end, leave));
  };
  runtime_.merges.enter(product->bytes.size(), begin);
}

void Driver::on_conclusion(const std::shared_ptr<Drive>& drive,
                           const std::shared_ptr<const Product>& product, Result<Outcome> outcome) {
  drive->conclusion.reset();
  const auto stuck_since = std::exchange(drive->stuck_since, {});
  if (outcome) return end_pass(*drive, std::move(*outcome), product->effort);
  if (!is_outage(outcome.error())) return finish(*drive, std::move(outcome));
  drive->stuck_since = stuck_since.value_or(runtime_.loop.now());
  drive->waiting_for = outcome.error().message;
  runtime_.loop.after(timing::own_retry_after, [this, weak = std::weak_ptr(drive), product] {
    if (const auto still = weak.lock()) conclude(still, product);
  });
}

void Driver::end_pass(Drive& drive, Outcome outcome, const Effort& effort) {
  drive.outcome.add(std::move(outcome));
  drive.effort += effort;
  drive.effort.retries += std::exchange(drive.attempts, 0) - 1;
  drive.timeline = drive.root->timeline();
  if (drive.outcome.next_pass) {
    drive.order.carried = *drive.outcome.next_pass;
    drive.progress_of_earlier_passes = progress_with(drive.progress_of_earlier_passes, *drive.root);
    drive.is_later_pass = true;
    drive.cells_of_earlier_passes += drive.root->cells_in_all();
    drive.concluding = false;
    drive.waiting_for.clear();
    drive.root.reset();
    return place_jobs();
  }
  if (drive.goes_first) outcome_of_first_ = drive.outcome.meters.back();
  add_effort(drive.outcome.document["run"], drive.effort, drive.timeline);
  drive.outcome.trace = drive.effort.trace;
  finish(drive, std::move(drive.outcome));
}

// Requires: the caller keeps `drive` alive.
void Driver::finish(const Drive& drive, Result<Outcome> outcome) {
  jobs_.erase(drive.order.job_id);
  drive.done(std::move(outcome));
}

double Driver::progress(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end()) return 0;
  const Drive& drive = *job->second;
  const Lead* root = drive.root.get();
  const double earlier = drive.progress_of_earlier_passes;
  drive.progress_shown =
      std::max(drive.progress_shown, root ? progress_with(earlier, *root) : earlier);
  return drive.progress_shown;
}

uint64_t Driver::work_done(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end()) return 0;
  const Drive& drive = *job->second;
  return drive.cells_of_earlier_passes + (drive.root ? drive.root->cells_done() : 0);
}

std::vector<PartRecord> Driver::parts(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end() || !job->second->root) return {};
  return job->second->root->timeline();
}

std::string Driver::waiting_for(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end()) return "";
  const Drive& drive = *job->second;
  if (drive.concluding) return drive.waiting_for;
  if (!best_lane()) return "No workers are alive; the job goes on when one joins.";
  return drive.root ? drive.root->waiting_for() : "";
}

bool Driver::has_lost_lane_of(const std::string& node) const {
  const auto lane = settings_.lane_of_node.find(node);
  return lane != settings_.lane_of_node.end() && !workers_.contains(lane->second);
}

std::vector<std::string> Driver::control_nodes() const {
  std::vector<std::string> names;
  names.reserve(settings_.lane_of_node.size());
  for (const auto& [name, lane] : settings_.lane_of_node) names.push_back(name);
  return names;
}

Duration Driver::stuck_for(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end() || !job->second->root) return {};
  const Drive& drive = *job->second;
  const auto since = drive.concluding ? drive.stuck_since : drive.root->stuck_since();
  return since ? runtime_.loop.now() - *since : Duration{};
}

Duration Driver::silent_for(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  if (job == jobs_.end() || !job->second->root) return {};
  const Drive& drive = *job->second;
  return drive.conclusion ? runtime_.steps.silence_of(*drive.conclusion) : drive.root->silence();
}

Duration Driver::longest_leaf_of(const std::string& job_id) const {
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() || !job->second->root ? Duration{} : job->second->root->longest_leaf();
}

std::vector<std::string> Driver::live_workers() const {
  std::set<std::string> names;
  for (const auto& [lane, heard] : workers_) {
    for (const auto& [name, when] : heard) names.insert(name);
  }
  return {names.begin(), names.end()};
}

}  // namespace patchcensus
