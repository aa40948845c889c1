#include "cluster/worker.h"

#include "base/memory_ceiling.h"
#include "cluster/pools.h"
#include "cluster/underpriced.h"

namespace patchcensus {

Worker::Worker(Runtime& runtime, WorkerSettings settings)
    : runtime_(runtime),
      settings_(std::move(settings)),
      leads_(runtime),
      loader_(runtime, settings_.name, settings_.cores),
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
  for (const Lane lane : runtime_.lanes_up) {
    send_presence(lane);
  }
  runtime_.loop.after(timing::presence_every, [this] { announce(); });
}

void Worker::send_presence(Lane lane) {
  runtime_.engine.send(
      lane, control_address,
      encode(Presence{settings_.name, leaving_, runtime_.address, settings_.number, share_,
                      news_checksum_, settings_.cores, loader_.warmth(), takes_queries_}));
}

void Worker::leave() {
  takes_queries_ = false;
  hand_back_if([](const Held& /*held*/) { return true; });
}

void Worker::leave_but_for_queries() {
  if (leaving_) return;
  takes_queries_ = true;
  hand_back_if([this](const Held& held) { return refuses(held.task.order); });
}

void Worker::hand_back_if(const std::function<bool(const Held&)>& condition) {
  leaving_ = true;
  release_if([&](const Held& held) {
    if (!condition(held)) return false;
    runtime_.engine.send(held.lane, held.task.reply_to,
                         encode(HandBack{runtime_.address, held.task.ticket}));
    return true;
  });
  for (const Lane lane : runtime_.lanes_up) {
    send_presence(lane);
  }
}

// A job's branch may wait for minutes, and the sooner another worker leads it, the less is lost.
void Worker::drain(std::function<void()> done) {
  if (std::exchange(is_draining_, true)) return leave();
  when_drained_ = std::move(done);
  takes_queries_ = false;
  hand_back_if([&](const Held& held) {
    return hangs(held) || (!held.watch && (!held.lead || held.task.order.form == OrderForm::job));
  });
  runtime_.loop.after(timing::longest_drain, [this] { leave(); });
}

void Worker::come_back() {
  if (is_draining_ || !std::exchange(leaving_, false)) return;
  takes_queries_ = false;
  for (const Lane lane : runtime_.lanes_up) send_presence(lane);
}

void Worker::on_lane_up(Lane lane) {
  runtime_.lanes_up.insert(lane);
  send_presence(lane);
  std::erase_if(unsent_, [&](const UnsentMessage& message) {
    if (message.lane == lane) runtime_.engine.send(lane, message.address, message.bytes);
    return message.lane == lane;
  });
}

// Messages may have been lost, so the tasks from that lane are dropped. Their leads will notice the
// silence and ask again.
void Worker::on_lane_down(Lane lane) {
  runtime_.lanes_up.erase(lane);
  for (const Lane other : runtime_.lanes_up)
    runtime_.engine.send(other, control_address, encode(LaneLost{settings_.name, lane}));
  release_if([&](const Held& held) { return held.lane == lane; });
}

void Worker::on_message(Lane lane, std::string bytes) {
  auto message = decode_message(bytes);
  if (!message) return;
  if (auto* task = std::get_if<Task>(&*message)) return on_task(lane, std::move(*task));
  if (const auto* decision = std::get_if<Decision>(&*message)) return on_decision(*decision);
  if (auto* body = std::get_if<TaskBody>(&*message)) return on_body(*body);
  if (const auto* assignment = std::get_if<Assignment>(&*message)) {
    return on_assignment(*assignment);
  }
  if (std::holds_alternative<RollCall>(*message)) return send_presence(lane);
  if (const auto* stamp = std::get_if<NewestStamp>(&*message)) {
    return settings_.expect_stamp(stamp->key, /*is_newest=*/true);
  }
  if (const auto* found = std::get_if<ProbeFound>(&*message)) return write_check_.on_found(*found);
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
  const PoolShare old = std::exchange(share_, assignment.share);
  if (old == share_) return;
  for (const Lane lane : runtime_.lanes_up) send_presence(lane);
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

// A lead that does not say whether it still wants a task is presumed dead. Its tasks have all come
// by then, so they all go within one timeout.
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

// Starts whatever can start.
void Worker::carry_on() {
  const Instant soon = runtime_.loop.now() + timing::expect_more_tasks_for;
  has_tasks_until_ = held_.empty() ? std::min(has_tasks_until_.load(), soon) : Instant::max();
  loader_.on_large_job(
      std::ranges::any_of(held_, [](const Held& held) { return !held.task.order.urgent; }));
  if (!is_sparing_a_task()) jobs_awaiting_memory_.clear();
  forget_stopped_jobs();
  resume_leads();
  held_.remove_if([this](const Held& held) { return gives_back_for_hung_reads(held); });
  for (const bool gives_way : {false, true}) {
    for (Held& held : held_) {
      if (held.task.order.gives_way == gives_way) start_if_it_may(held);
    }
  }
  update_death_note();
  plan_tick();
  if (when_drained_ && held_.empty()) runtime_.loop.after({}, std::exchange(when_drained_, {}));
}

void Worker::start_if_it_may(Held& held) {
  if (held.watch || held.lead || held.task.lacks_body) return;
  if (!write_check_.lets_start(held.task.order)) return;
  if (!held.task.branch.is_leaf()) return held.is_put_aside ? void() : start_lead(held);
  start_leaf_if_it_may(held);
  if (held.watch) let_other_users_pass(held);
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
bool Worker::gives_back_for_hung_reads(const Held& held) {
  const bool has_begun = held.watch || held.lead || held.is_put_aside || held.hangs > 0;
  if (has_begun || !held.may_start || !keeps_away(held.task.order)) return false;
  const Error error{Problem::unavailable,
                    fmt::format("The reads of {} hang, so it gives its tasks to other workers; "
                                "check its disk and its way to the store.",
                                settings_.name)};
  runtime_.engine.send(held.lane, held.task.reply_to,
                       encode(Failure{runtime_.address, held.task.ticket, error}));
  return true;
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
