#include "cluster/worker.h"

#include <spdlog/spdlog.h>

#include "analyses/request_tail.h"
#include "base/memory_ceiling.h"
#include "base/working_for.h"
#include "cluster/lead_room.h"
#include "cluster/pools.h"
#include "cluster/underpriced.h"
#include "store/circuit_breaker.h"
#include "store/store_wait.h"

namespace patchcensus {

using namespace std::chrono_literals;

namespace {

constexpr Queue no_queue = UINT32_MAX;
constexpr uint32_t most_fetching_leaves_per_core = 8;

// A user's small queries have an account of processor time to themselves. Otherwise the farms of a
// portal would run at a low priority because of its states.
std::string payer_of(const Order& order) {
  return order.urgent && order.form != OrderForm::job ? order.user + "\nsmall" : order.user;
}

}  // namespace

Worker::Worker(Runtime& runtime, WorkerSettings settings)
    : runtime_(runtime),
      settings_(std::move(settings)),
      leads_(runtime),
      loader_(runtime, settings_.name, settings_.cores),
      referrals_(runtime, loader_,
                 {.take = std::bind_front(&Worker::take, this),
                  .on_sent = [this] { carry_on(); },
                  .holds = [this](const Task& task) { return find(task) != nullptr; },
                  .keeps_away = std::bind_front(&Worker::keeps_away, this),
                  .backlog = [this] { return backlog(); }}),
      unsent_(decode_death_note(settings_.last_lifes_note, settings_.kernel_kills())) {
  announce();
}

std::shared_ptr<const TaskScope> Worker::Held::share_scope() {
  if (!scope) {
    scope = std::make_shared<const TaskScope>(
        TaskScope{task.branch.rect, std::exchange(task.attachment, {})});
  }
  return scope;
}

void Worker::announce() {
  for (const auto& [lane, pulls] : pulls_) {
    send_presence(lane);
  }
  runtime_.loop.after(timing::presence_every, [this] { announce(); });
}

void Worker::send_presence(Lane lane) {
  const Instant now = runtime_.loop.now();
  if (leaving_ || has_tasks() || !running_leaves_.empty()) without_tasks_since_ = now;
  const bool is_idle = now - without_tasks_since_ > timing::presence_every;
  runtime_.engine.send(
      lane, control_address,
      encode(Presence{settings_.name, leaving_, runtime_.address, settings_.number, share_,
                      news_checksum_, settings_.cores, loader_.warmth(), is_idle}));
}

void Worker::leave() {
  hand_back_if([](const Held& /*held*/) { return true; });
}

void Worker::hand_back_if(const std::function<bool(const Held&)>& condition) {
  leaving_ = true;
  release_if([&](const Held& held) {
    if (!condition(held)) return false;
    runtime_.engine.send(held.lane, held.task.reply_to,
                         encode(HandBack{runtime_.address, held.task.ticket}));
    return true;
  });
  for (const auto& [lane, pulls] : pulls_) {
    send_presence(lane);
  }
}

// A job's branch may wait for minutes, and the sooner another worker leads it, the less is lost.
void Worker::drain(std::function<void()> done) {
  if (std::exchange(is_draining_, true)) return leave();
  when_drained_ = std::move(done);
  for (auto& [lane, pulls] : pulls_) {
    for (const Queue queue : std::exchange(pulls, {})) runtime_.engine.stop_pulling(lane, queue);
  }
  hand_back_if([&](const Held& held) {
    return hangs(held) || (!held.watch && (!held.lead || held.task.order.form == OrderForm::job));
  });
  runtime_.loop.after(timing::longest_drain, [this] { leave(); });
}

void Worker::come_back() {
  if (is_draining_ || !std::exchange(leaving_, false)) return;
  for (const auto& [lane, pulls] : pulls_) send_presence(lane);
  pull_what_we_can();
}

void Worker::on_lane_up(Lane lane) {
  pulls_[lane] = {};
  without_tasks_since_ = runtime_.loop.now();
  runtime_.lanes_up.insert(lane);
  pull_what_we_can();
  send_presence(lane);
  std::erase_if(unsent_, [&](const UnsentMessage& message) {
    if (message.lane == lane) runtime_.engine.send(lane, message.address, message.bytes);
    return message.lane == lane;
  });
}

// Messages may have been lost, so the tasks from that lane are dropped. Their leads will notice the
// silence and ask again.
void Worker::on_lane_down(Lane lane) {
  pulls_.erase(lane);
  runtime_.lanes_up.erase(lane);
  release_if([&](const Held& held) { return held.lane == lane; });
}

void Worker::on_message(Lane lane, std::string bytes) {
  auto message = decode_message(bytes);
  if (!message) return;
  if (auto* task = std::get_if<Task>(&*message)) return on_direct_task(lane, std::move(*task));
  if (const auto* decision = std::get_if<Decision>(&*message)) return on_decision(*decision);
  if (auto* body = std::get_if<TaskBody>(&*message)) return on_body(*body);
  if (const auto* assignment = std::get_if<Assignment>(&*message)) {
    return on_assignment(*assignment);
  }
  if (const auto* stamp = std::get_if<NewestStamp>(&*message)) {
    return settings_.expect_stamp(stamp->key, /*is_newest=*/true);
  }
  if (const auto* found = std::get_if<ProbeFound>(&*message)) return write_check_.on_found(*found);
  if (auto* referral = std::get_if<Referral>(&*message)) {
    return referrals_.on_referral(lane, std::move(*referral));
  }
  leads_.deliver(lane, *message);
  update_death_note();
  if (tick_due_ > runtime_.loop.now() + timing::look_for_a_crash_every) plan_tick();
}

void Worker::on_assignment(const Assignment& assignment) {
  const uint64_t news_checksum = checksum_of(assignment.maps) + checksum_of(assignment.partners);
  if (leaving_ || assignment.replaces != share_) return;
  if (!assignment.share.is_sound_for(seats_for(settings_.cores))) return;
  if (assignment.share == share_ && news_checksum == news_checksum_) return;
  news_checksum_ = news_checksum;
  loader_.on_assignment(assignment);
  referrals_.on_assignment(assignment);
  const PoolShare old = std::exchange(share_, assignment.share);
  if (old == share_) return;
  for (auto& [lane, pulls] : pulls_) {
    for (const uint32_t pool : old.seats) {
      for (uint32_t flow = 0; flow < flows && !share_.own_pools().contains(pool); ++flow) {
        const Queue queue = queue_of_pool(pool, flow);
        if (pulls.erase(queue) > 0) runtime_.engine.stop_pulling(lane, queue);
      }
    }
    send_presence(lane);
  }
  pull_what_we_can();
}

void Worker::on_decision(const Decision& decision) {
  const auto is_meant = [&](const Held& held) {
    return held.is_for(decision.lead_address, decision.ticket);
  };
  if (!decision.is_wanted) return release_if(is_meant);
  if (const auto held = std::ranges::find_if(held_, is_meant); held != held_.end()) {
    held->confirmed = runtime_.loop.now();
    held->may_start = true;
    held->task.pools = decision.pools;
    if (held->lead) held->lead->set_pools(std::make_shared<LivePools>(decision.pools));
  }
  carry_on();
}

// No meter counts a body while its task waits, so large ones take turns. Leaves and whole queries
// do so apart, since a query waits for its leaves. The branches between could wait for each other.
bool Worker::has_room_for_body(const Held& held) const {
  const auto takes_turns = [is_leaf = held.task.branch.is_leaf()](const Task& task) {
    return task.body_bytes > timing::most_body_bytes_with_task &&
           (is_leaf ? task.branch.is_leaf() : task.branch.leaves == all_leaves);
  };
  if (!takes_turns(held.task)) return true;
  uint64_t bytes_ahead = 0;
  for (const Held& other : held_) {
    if (&other == &held) break;
    if (takes_turns(other.task) && !hangs(other)) bytes_ahead += other.task.body_bytes;
  }
  return bytes_ahead == 0 ||
         bytes_ahead + held.task.body_bytes <= settings_.memory.worker_bytes(settings_.cores) / 16;
}

void Worker::on_body(TaskBody& body) {
  for (Held& held : held_) {
    if (!held.is_for(body.lead_address, body.ticket) || !held.task.lacks_body) continue;
    held.task.order.request = std::move(body.request);
    held.task.attachment = std::move(body.attachment);
    held.task.lacks_body = false;
    held.may_start = true;
    return carry_on();
  }
}

void Worker::on_task(Lane lane, Delivery delivery) {
  if (!pulls_.contains(lane)) return;
  pulls_[lane].erase(delivery.queue);
  auto message = decode_message(delivery.task);
  Task* const task = message ? std::get_if<Task>(&*message) : nullptr;
  const Held* const held = task != nullptr ? find(*task) : nullptr;

  // The backup of a task that hangs here is for another worker.
  if (held != nullptr && (hangs(*held) || runtime_.steps.all_hang())) {
    runtime_.engine.enqueue(lane, delivery.queue, std::move(delivery.task));
    runtime_.engine.accept(lane, delivery.receipt);
    return pause_pulling(delivery.queue);
  }
  if (leaving_) return;
  if (task != nullptr) {
    // A task that the queue hands out again may be stale, like a copy.
    task->is_copy |= delivery.is_repeat;
    // The heartbeat goes out before the accept, so the queue or the lead always has the task,
    // unless it is being referred.
    task->may_be_referred && !delivery.is_repeat
        ? referrals_.on_task(lane, delivery.queue, std::move(*task))
        : take(lane, delivery.queue, std::move(*task));
  }
  runtime_.engine.accept(lane, delivery.receipt);
  carry_on();
}

// Most of a query's leaves are done before their first heartbeat is due.
void Worker::on_direct_task(Lane lane, Task task) {
  if (!pulls_.contains(lane)) return;
  if (Held* const held = find(task)) return send_heartbeat(*held);
  if (leaving_ || (task.is_spare && !has_core_for_spare(task.order))) {
    return runtime_.engine.send(lane, task.reply_to,
                                encode(HandBack{runtime_.address, task.ticket, !leaving_}));
  }
  if (task.lacks_body || !task.branch.is_leaf() || task.order.form == OrderForm::job)
    return take(lane, no_queue, std::move(task));
  Held held{lane, no_queue, std::move(task), runtime_.loop.now(), /*may_start=*/true};
  held.heartbeat_due = held.came + timing::young_heartbeat_every;
  const auto due_of = [](const Held& any) {
    return any.came + timing::gives_way_for(Duration(any.task.likely_microseconds));
  };
  const auto next = std::ranges::find_if(
      held_, [&, due = due_of(held)](const Held& other) { return due_of(other) > due; });
  held_.insert(next, std::move(held));
  carry_on();
}

bool Worker::has_core_for_spare(const Order& order) const {
  if (order.urgent) return load_like(order) < settings_.cores;
  return is_mostly_idle(load_like(order)) &&
         runtime_.loop.now() - idle_since_ >= timing::pull_spare_queue_after;
}

uint32_t Worker::load_like(const Order& order) const {
  return std::ranges::count(running_leaves_, order.urgent, &Order::urgent) +
         std::ranges::count_if(held_, [&](const Held& held) {
           return !held.watch && held.task.branch.is_leaf() &&
                  held.task.order.urgent == order.urgent;
         });
}

// A task that we cannot run after all goes back to its queue as a copy, which is not referred here
// again.
void Worker::take(Lane lane, Queue queue, Task task) {
  if (!pulls_.contains(lane) || find(task) != nullptr) return carry_on_after({});
  if (leaving_) {
    task.is_copy = true;
    task.may_be_referred = false;
    return runtime_.engine.enqueue(lane, queue, encode(task));
  }
  settings_.expect_stamp(task.order.stamp, /*is_newest=*/false);
  // A copy waits until its lead says that it is still wanted. So does a task without its body,
  // which would otherwise hold a place here for long if its lead is dead.
  const bool may_start = !task.is_copy && !task.lacks_body;
  held_.push_back({lane, queue, std::move(task), runtime_.loop.now(), may_start});
  send_heartbeat(held_.back());
  carry_on();
}

Worker::Held* Worker::find(const Task& task) {
  const auto held = std::ranges::find_if(
      held_, [&](const Held& each) { return each.is_for(task.reply_to, task.ticket); });
  return held == held_.end() ? nullptr : &*held;
}

void Worker::note_busy_users() const {
  std::map<std::string_view, std::set<std::string_view>> jobs;
  for (const Held& held : held_) {
    const Order& order = held.task.order;
    if (order.form == OrderForm::job) jobs[order.user].insert(order.job_id);
  }
  for (const auto& [user, own] : jobs) {
    if (own.size() > size_t{2} * settings_.cores) settings_.on_busy_user(std::string(user));
  }
}

uint32_t Worker::backlog() const {
  return std::max(held_leaves().count(), settings_.cores) - settings_.cores;
}

// If this worker dies, a task is blamed only if its job was the only one computing here. Otherwise
// a job that kills workers would also fail every job whose tasks they held. The branches that it
// leads for that job are blamed too, because their counts of failures die with the process.
bool Worker::would_be_blamed(const Held& held) const {
  return (held.watch || held.lead) && jobs_computing_.size() == 1 &&
         jobs_computing_.contains(held.task.order.job_id);
}

// This is done once for each event, not for each task: the last worker alive may hold thousands.
void Worker::note_jobs_computing() {
  jobs_computing_.clear();
  for (const Order& order : running_leaves_) jobs_computing_.insert(order.job_id);
  for (const Held& held : held_) {
    if (held.lead && held.lead->is_computing()) jobs_computing_.insert(held.task.order.job_id);
  }
}

// The note must be on the disk before a job that begins to compute can kill the worker.
void Worker::update_death_note() {
  const auto is_suspect = [&](const Held& held) {
    return is_over_budget_ || held.task.has_lost_workers;
  };
  if (death_note_.empty() && std::ranges::none_of(held_, is_suspect)) return;
  note_jobs_computing();
  const Error error =
      is_over_budget_ ? killed_over_budget(settings_.name) : killed_by_the_kernel(settings_.name);
  std::vector<UnsentMessage> failures;
  for (const Held& held : held_) {
    if (!is_suspect(held) || !would_be_blamed(held)) continue;
    failures.push_back({held.lane, held.task.reply_to,
                        encode(Failure{runtime_.address, held.task.ticket, error})});
  }
  const bool always_counts =
      is_over_budget_ || failures.empty() || settings_.exhausts_its_machine();
  const std::string note = encode_death_note(
      failures, always_counts ? std::nullopt : std::optional(settings_.kernel_kills()));
  if (std::exchange(death_note_, note) != note) settings_.keep_note(note);
}

// A thread that crashes names its job, however many others are computing.
void Worker::report_crash() {
  if (const auto job_id = settings_.job_that_crashed()) jobs_computing_ = {*job_id};
  for (const Held& held : held_) {
    if (!would_be_blamed(held)) continue;
    report(held, fail(crashed_in(to_string(held.task.branch.rect), settings_.name)));
  }
  leave();
}

void Worker::send_heartbeat(Held& held) {
  const Instant now = runtime_.loop.now();
  const Duration period = timing::heartbeat_period(now - held.came, runtime_.engine.lag(held.lane));
  held.heartbeat_due = now + period;
  Heartbeat heartbeat{runtime_.address, held.task.ticket};
  heartbeat.asks = !held.may_start || now - held.confirmed > timing::ask_lead_every;
  heartbeat.lacks_body = held.task.lacks_body && has_room_for_body(held);
  heartbeat.load = load_like(held.task.order);
  heartbeat.next_in_ms = static_cast<uint16_t>(period / 1ms);
  if (held.watch) {
    heartbeat.is_fetching = held.place->is_fetching;
    heartbeat.cells_done = held.watch->cells_done;
    heartbeat.stored_bytes = held.watch->stored_bytes;
    const Instant life = runtime_.steps.last_life_of(*held.step);
    heartbeat.shows_life = std::exchange(held.life_reported, life) < life;
  }
  // Perhaps only some reads hang, so we go on taking tasks. But until any work shows life, we ask
  // for a backup of each, or every pass of a job would wait to find the same hang.
  const bool all_hang = runtime_.steps.all_hang();
  // A branch that was put aside is not offered to others, who might only pass it round.
  heartbeat.is_waiting = !held.watch && !held.lead && !held.is_put_aside && !all_hang;
  const bool hangs_soon = held.step && held.step->limit < timing::stuck_limit && hangs(held);
  heartbeat.is_stalled = held.task.branch.is_leaf() && (all_hang || hangs_soon);
  if (held.lead) {
    heartbeat.cells_done = held.lead->cells_done();
    heartbeat.stored_bytes = held.lead->stored_bytes();
    heartbeat.waiting_for = held.lead->waiting_for();
    heartbeat.shows_life = held.task.order.form != OrderForm::job &&
                           held.lead->silence() < period && !held.lead->stuck_since();
    heartbeat.is_stalled = held.lead->is_computing() && (hangs(held) || all_hang);
  }
  heartbeat.lacks_store =
      settings_.store_silence() >= store_silence_limit && (!held.lead || held.lead->is_computing());
  // An urgent job is cheap to run twice. Queries are so many that they get only hedges.
  const Order& order = held.task.order;
  heartbeat.is_stalled |= heartbeat.lacks_store && order.urgent && order.form == OrderForm::job;
  runtime_.engine.send(held.lane, held.task.reply_to, encode(heartbeat));
}

// A lead that does not say whether it still wants a task is presumed dead.
void Worker::drop_tasks_of_dead_leads() {
  const Instant now = runtime_.loop.now();
  release_if([&](const Held& held) {
    const Duration timeout =
        timing::lead_timeout(held.may_start) + timing::slack_for(runtime_.engine.lag(held.lane));
    return now - held.confirmed > timeout;
  });
}

void Worker::give_back_underpriced_tasks() {
  held_.remove_if([&](const Held& held) {
    if (!held.task.order.urgent || held.task.order.form == OrderForm::job) return false;
    const Duration used = held.step   ? held.step->processor_time()
                          : held.lead ? held.lead->processor_time()
                                      : Duration{};
    if (used <= longest_step_of_small_query) return false;
    if (held.watch) held.watch->abandoned = true;
    runtime_.engine.send(
        held.lane, held.task.reply_to,
        encode(Failure{runtime_.address, held.task.ticket, underpriced(), /*is_final=*/true}));
    return true;
  });
}

// We wake only when a heartbeat is due, or to see whether what we compute has crashed.
void Worker::plan_tick() {
  const Instant now = runtime_.loop.now();
  const auto computes = [](const Held& held) { return held.lead && held.lead->is_computing(); };
  const bool is_idle = running_leaves_.empty() && std::ranges::none_of(held_, computes);
  Instant due = is_idle ? Instant::max() : now + timing::look_for_a_crash_every;
  for (const Held& held : held_) due = std::min(due, held.heartbeat_due);
  if (due >= tick_due_) return;
  tick_due_ = due;
  runtime_.loop.after(due - now, [this, due] {
    if (due == tick_due_) tick();
  });
}

void Worker::tick() {
  tick_due_ = Instant::max();
  note_busy_users();
  note_jobs_computing();
  if (settings_.is_crashing && settings_.is_crashing()) report_crash();
  const Instant now = runtime_.loop.now();
  is_over_budget_ = !jobs_computing_.empty() &&
                    settings_.memory_bytes() > settings_.memory.worker_bytes(settings_.cores);
  for (Held& held : held_) {
    if (held.heartbeat_due <= now) send_heartbeat(held);
  }
  begin_hung_tasks_again();
  give_back_underpriced_tasks();
  drop_tasks_of_dead_leads();
}

// Starts whatever can start, and asks for more.
void Worker::carry_on() {
  const Instant soon = runtime_.loop.now() + timing::expect_more_tasks_for;
  has_tasks_until_ = held_.empty() ? std::min(has_tasks_until_.load(), soon) : Instant::max();
  loader_.on_large_job(
      std::ranges::any_of(held_, [](const Held& held) { return !held.task.order.urgent; }));
  if (!is_sparing_a_task()) jobs_awaiting_memory_.clear();
  forget_stopped_jobs();
  resume_leads();
  held_.remove_if([this](const Held& held) { return gives_back_for_hung_reads(held); });
  for (Held& held : held_) {
    if (held.watch || held.lead || !held.may_start || held.task.lacks_body) continue;
    if (!write_check_.lets_start(held.task.order)) continue;
    if (held.task.branch.is_leaf()) {
      if (awaits_memory(held.task.order)) continue;
      if (settings_.is_behind_with_sending()) continue;  // We look again at its next heartbeat.
      if (loader_.holds_back(held.task.order, running_leaves_)) continue;
      if (yields_the_store(held.task.order)) continue;
      if (has_turn(held.task.order, running_leaves_, settings_.cores)) run_leaf(held);
      continue;
    }
    if (!held.is_put_aside) start_lead(held);
  }
  update_death_note();
  plan_tick();
  pull_what_we_can();
  if (when_drained_ && held_.empty()) runtime_.loop.after({}, std::exchange(when_drained_, {}));
}

// A core's memory has room for one leaf of any size. Large leaves that all start again at once may
// stop each other for ever, so those of stopped jobs get one place on each core.
bool Worker::awaits_memory(const Order& order) const {
  if (jobs_awaiting_memory_.contains(order.job_id)) return true;
  const auto was_stopped = [&](const Order& each) { return stopped_jobs_.contains(each.job_id); };
  return was_stopped(order) &&
         std::ranges::count_if(running_leaves_, was_stopped) >= settings_.cores;
}

// Returns what to tell its lead. If no other leaf's end would make room for it, this is no queue,
// and must meet the deadline. That also ends a job for which starting anew does not help.
tl::unexpected<Error> Worker::on_leaf_stopped(const std::string& job_id, bool has_run_alone,
                                              bool has_met_data_limit) {
  StoppedJob& job = stopped_jobs_[job_id];
  job.when = runtime_.loop.now();
  drop_idle_changes(/*rounds=*/0);
  if (put_leads_aside()) return short_of_room();
  if (has_run_alone) {
    if (has_met_data_limit) settings_.on_heap_in_pieces();
    return fail(Problem::unavailable,
                "The workers have no memory for this job's tasks, though they run no others; add "
                "workers, or run fewer large jobs at once.");
  }
  if (!has_met_data_limit || bytes_of_all_tasks() > limit_of_all_tasks_bytes() / 4)
    return short_of_room();
  if (++job.times_by_gaps == timing::stops_by_gaps_to_start_anew) settings_.on_heap_in_pieces();
  return fail(Problem::unavailable,
              "A worker's RLIMIT_DATA leaves no room for this job's tasks, though its other tasks "
              "hold little; raise that limit.");
}

void Worker::forget_stopped_jobs() {
  std::erase_if(stopped_jobs_, [&](const auto& job) {
    const auto is_its = [&](const Held& held) { return held.task.order.job_id == job.first; };
    return runtime_.loop.now() - job.second.when > timing::forget_stopped_job_after &&
           std::ranges::none_of(held_, is_its);
  });
}

void Worker::start_lead(Held& held) {
  const auto on_end = [this, &held](Result<Product> outcome) {
    if (!outcome && is_short_of_room(outcome.error())) put_leads_aside();
    if (outcome) outcome->effort += held.effort_so_far;
    if (const auto passes = held.lead->passes_so_far; outcome && passes && passes->next_pass) {
      held.task.order.carried = *passes->next_pass;
      held.passes_so_far = passes;
      held.effort_so_far = outcome->effort;
      held.lead.reset();
      return carry_on();
    }
    report(held, std::move(outcome));
    release_if([&](const Held& other) { return &other == &held; });
  };
  held.lead = leads_.start(held.lane, held.task.order, held.task.plan, held.task.branch, on_end,
                           std::make_shared<LivePools>(held.task.pools), held.share_scope());
  held.lead->passes_so_far = held.passes_so_far;
}

// They get half of the limit on all tasks, which leaves room for any one task below the ceiling.
std::vector<std::pair<Worker::Held*, bool>> Worker::leads_and_whether_they_fit() {
  std::vector<std::pair<Held*, bool>> leads;
  std::vector<LeadNeed> needs;
  for (Held& held : held_) {
    if (!held.lead && !held.is_put_aside) continue;
    if (held.lead) held.lead_bytes = std::max(held.lead_bytes, held.lead->waiting_bytes());
    leads.emplace_back(&held, false);
    needs.push_back({&held.task.order, held.task.branch, held.lead_bytes});
  }
  const std::vector<bool> fits = leads_that_fit(needs, limit_of_all_tasks_bytes() / 2);
  for (size_t i = 0; i < leads.size(); ++i) leads[i].second = fits[i];
  return leads;
}

// They lose their work, so this is done only once a task has found no room. Those that stay release
// their polygons. Says whether that has made any room.
bool Worker::put_leads_aside() {
  bool has_made_room = false;
  for (const auto& [held, fits] : leads_and_whether_they_fit()) {
    if (!held->lead || held->lead->waiting_bytes() == 0) continue;
    if (fits) {
      has_made_room |= held->lead->release_polygons();
      continue;
    }
    held->lead.reset();
    held->is_put_aside = has_made_room = true;
  }
  return has_made_room;
}

void Worker::resume_leads() {
  if (std::ranges::none_of(held_, &Held::is_put_aside)) return;
  for (const auto& [held, fits] : leads_and_whether_they_fit()) held->is_put_aside &= !fits;
}

void Worker::carry_on_after(Duration delay) {
  runtime_.loop.after(delay, [this] { carry_on(); });
}

Duration Worker::silence_of(const Held& held) const {
  if (held.lead) return held.lead->silence();
  return held.step ? runtime_.steps.silence_of(*held.step) : Duration{};
}

void Worker::begin_hung_tasks_again() {
  for (Held& held : held_) {
    if (silence_of(held) <= timing::begin_again_after(held.hangs)) continue;
    ++held.hangs;
    if (held.watch) held.watch->abandoned = true;
    held.watch.reset();
    held.step.reset();
    held.lead.reset();
  }
}

// To its lead this is an outage, so it says what the job waits for, and turns to other pools.
// The spare queue is for idle workers, and this one is idle for the wrong reason.
bool Worker::gives_back_for_hung_reads(const Held& held) {
  const bool has_begun = held.watch || held.lead || held.is_put_aside || held.hangs > 0;
  if (has_begun || !held.may_start || !keeps_away(held.task.order)) return false;
  const Error error{Problem::unavailable,
                    fmt::format("The reads of {} hang, so it gives its tasks to other workers; "
                                "check its disk and its way to the store.",
                                settings_.name)};
  runtime_.engine.send(held.lane, held.task.reply_to,
                       encode(Failure{runtime_.address, held.task.ticket, error}));
  if (held.queue < queue_of_pool(0)) pause_pulling(held.queue);
  return true;
}

// A task that hangs does not make us busy. Nor does one that its lead is slow to confirm, as it may
// never start.
HeldLeaves Worker::held_leaves() const {
  const Instant now = runtime_.loop.now();
  HeldLeaves leaves(settings_.cores);
  for (const Held& held : held_) {
    const bool is_likely = held.may_start || now - held.came < timing::young_heartbeat_every;
    if (is_likely && held.task.branch.is_leaf() && !hangs(held))
      leaves.add(held.lane, held.task.order);
  }
  for (const auto& [lane, referral] : referrals_.waiting()) leaves.add(lane, referral.task.order);
  return leaves;
}

std::vector<Queue> Worker::queues_to_pull(Lane lane, const HeldLeaves& leaves) const {
  std::vector<Queue> queues{open_queue};
  for (uint32_t flow = 0; flow < flows; ++flow) {
    if (leaves.has_room_for(lane, flow, /*urgent=*/true)) queues.push_back(urgent_queue(flow));
    if (!leaves.has_room_for(lane, flow, /*urgent=*/false)) continue;
    for (const uint32_t pool : share_.seats) queues.push_back(queue_of_pool(pool, flow));
  }
  if (is_mostly_idle(leaves.count()) && is_mostly_idle(running_leaves_.size()) &&
      runtime_.loop.now() - idle_since_ >= timing::pull_spare_queue_after) {
    queues.push_back(spare_queue);
  }
  return queues;
}

void Worker::pull_what_we_can() {
  const size_t queue_count = 2 + flows * (1 + share_.own_pools().size());
  const auto pulls_all = [&](const auto& lane) { return lane.second.size() >= queue_count; };
  if (leaving_ || std::ranges::all_of(pulls_, pulls_all)) return;
  const Instant now = runtime_.loop.now();
  std::erase_if(paused_until_, [&](const auto& pause) { return pause.second <= now; });
  const HeldLeaves leaves = held_leaves();
  for (auto& [lane, pulls] : pulls_) {
    for (const Queue queue : queues_to_pull(lane, leaves)) {
      if (!paused_until_.contains(queue) && pulls.insert(queue).second)
        runtime_.engine.pull(lane, queue);
    }
  }
}

void Worker::run_leaf(Held& held) {
  const auto scope = held.share_scope();
  const auto task = std::make_shared<const Task>(held.task);
  const auto place = held.place = std::make_shared<LeafPlace>();
  take_place(*place, task->order);
  const uint64_t number = ++leaves_begun_;
  const Duration limit = held.hangs > 0
                             ? timing::stuck_limit
                             : hung_leaves_.on_begin(held.task.order, runtime_.loop.now());
  const auto has_run_alone = [this, began_alone = running_leaves_.size() == 1, number] {
    return began_alone && leaves_begun_ == number;
  };
  held.watch = std::make_shared<LeafWatch>();
  const auto work = [this, &workloads = runtime_.workloads, task, place, watch = held.watch,
                     scope] {
    const StoreWait::Listener on_wait = [&](bool is_waiting) {
      MemoryMeter unlimited;
      const MeteredMemory not_the_tasks(unlimited);
      runtime_.loop.after(
          {}, [this, task, place, is_waiting] { on_store_wait(*place, task->order, is_waiting); });
    };
    const StoreWait::Listening listening(goes_direct(task->order) && task->order.urgent ? &on_wait
                                                                                        : nullptr);
    const WorkingFor working(task->order.job_id);
    return metered([&] { return workloads.run_leaf(task->order, task->plan, *scope, *watch); });
  };
  const auto on_end = [this, place, has_run_alone, number, task, watch = held.watch,
                       refusals = refusals_by_data_limit()](Result<Product> outcome) {
    leave_place(*place, task->order);
    if (!outcome && is_outage(outcome.error())) jobs_awaiting_memory_.insert(task->order.job_id);
    hung_leaves_.on_life(number);
    if (outcome) hung_leaves_.on_success();
    if (outcome) stopped_jobs_.erase(task->order.job_id);
    if (!outcome && is_short_of_room(outcome.error())) {
      outcome =
          on_leaf_stopped(task->order.job_id, has_run_alone(), refusals_by_data_limit() > refusals);
    }
    if (outcome && task->order.form != OrderForm::job)
      loader_.on_query_leaf(Duration(outcome->effort.cpu_microseconds));
    loader_.on_use(task->order, outcome && outcome->effort.cache_misses > 0);
    const auto still_held = std::ranges::find(held_, watch, &Held::watch);
    if (still_held != held_.end()) report(*still_held, std::move(outcome));
    release_if([&](const Held& other) { return other.watch == watch; });
    loader_.on_leaves_running(running_leaves_.size());
  };
  const auto on_hang = [this, place, number, limit, task] {
    spdlog::warn("Job {}, region {}: The task seems to hang; check the store.", task->order.job_id,
                 to_string(task->branch.rect));
    hung_leaves_.on_hang(number, task->order, limit, runtime_.loop.now());
    leave_place(*place, task->order);
    carry_on();
    loader_.on_leaves_running(running_leaves_.size());
  };
  const auto on_revival = [this, place, task, number] {
    hung_leaves_.on_life(number);
    take_place(*place, task->order);
  };
  held.step = HangWatch::while_wanted(
      runtime_.steps.offload(payer_of(task->order), work, on_end, on_hang, on_revival));
  held.step->limit = limit;
}

// While many small queries wait for the store, large ones would fill the line with whole packs.
bool Worker::yields_the_store(const Order& order) const {
  if (!goes_direct(order) || order.urgent || 2 * fetching_leaves_ < settings_.cores) return false;
  return 4 * std::ranges::count(running_leaves_, false, &Order::urgent) >= settings_.cores;
}

void Worker::on_store_wait(LeafPlace& place, const Order& order, bool is_waiting) {
  if (!is_waiting && place.is_fetching) take_place(place, order);
  if (!is_waiting || !place.running ||
      fetching_leaves_ >= most_fetching_leaves_per_core * settings_.cores)
    return;
  leave_place(place, order);
  place.is_fetching = true;
  ++fetching_leaves_;
  settings_.count_waiting_thread(payer_of(order), 1);
  carry_on();
}

void Worker::take_place(LeafPlace& place, const Order& order) {
  leave_place(place, order);
  place.running = running_leaves_.insert(running_leaves_.end(), order);
  loader_.on_leaves_running(running_leaves_.size());
}

void Worker::leave_place(LeafPlace& place, const Order& order) {
  if (std::exchange(place.is_fetching, false)) {
    --fetching_leaves_;
    settings_.count_waiting_thread(payer_of(order), -1);
  }
  const auto leaf = std::exchange(place.running, std::nullopt);
  if (!leaf) return;
  if (!is_mostly_idle(running_leaves_.size())) {
    idle_since_ = runtime_.loop.now();
    carry_on_after(timing::pull_spare_queue_after);
  }
  running_leaves_.erase(*leaf);
}

// The answers of one job can be more than a control node passes on in a second, so long ones take
// turns at all the lanes. On a slower lane, an answer would come after the lead had given us up.
Lane Worker::lane_for_answer(const Held& held, size_t size_bytes) const {
  const std::vector<Lane>& lanes = held.task.reply_lanes;
  // A cluster that is set to cut finely is a test, and should meet this with its tiny answers too.
  const bool is_long = size_bytes >= timing::long_answer_bytes || held.task.plan.grain_side > 0;
  if (lanes.empty() || !is_long) return held.lane;
  const Lane lane = lanes[held.task.ticket.part % lanes.size()];
  const bool is_fit =
      pulls_.contains(lane) &&
      runtime_.engine.lag(lane) <= runtime_.engine.lag(held.lane) + timing::young_heartbeat_every;
  return is_fit ? lane : held.lane;
}

void Worker::report(const Held& held, Result<Product> outcome) {
  const Task& task = held.task;
  if (outcome) {
    spdlog::debug("job {}, leaves {}+{} from queue {}: done {} us after it came, in {} us of CPU",
                  task.order.job_id, task.branch.first_leaf, task.branch.leaves, held.queue,
                  (runtime_.loop.now() - held.came).count(), outcome->effort.cpu_microseconds);
    const Lane lane = lane_for_answer(held, outcome->bytes.size());
    return runtime_.engine.send(
        lane, task.reply_to,
        encode(PartAnswer{runtime_.address, task.ticket, outcome->effort, std::move(outcome->bytes),
                          load_like(task.order)}));
  }
  spdlog::warn("Job {}, region {}: {}", task.order.job_id, to_string(task.branch.rect),
               outcome.error().message);
  // A job on an imported map that is too large stays so. Any other source may have been misread.
  const bool is_too_large =
      outcome.error().problem == Problem::bad_input && !task.order.map_folders.empty();
  const bool is_final = is_too_large || (held.lead && held.lead->has_given_up());
  runtime_.engine.send(held.lane, task.reply_to,
                       encode(Failure{runtime_.address, task.ticket, outcome.error(), is_final}));
  if (is_final) return;  // That is the job's fault, and any user can bring it about.
  pause_pulling(held.queue);
}

void Worker::pause_pulling(Queue queue) {
  paused_until_[queue] = runtime_.loop.now() + timing::pause_after_failure;
  carry_on_after(timing::pause_after_failure);
}

void Worker::release_if(const std::function<bool(const Held&)>& condition) {
  held_.remove_if([&](const Held& held) {
    const bool release = condition(held);
    if (release && held.watch) held.watch->abandoned = true;
    return release;
  });
  carry_on();
}

}  // namespace patchcensus
