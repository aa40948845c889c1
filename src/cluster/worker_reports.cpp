// What a worker tells the leads of its tasks: heartbeats, answers, failures and its own death.
#include <spdlog/spdlog.h>

#include "cluster/worker.h"
#include "store/circuit_breaker.h"

namespace patchcensus {

using namespace std::chrono_literals;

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
  Duration period = timing::heartbeat_period(now - held.came, runtime_.engine.lag(held.lane));
  if (is_calm(held.task.order, held.task.plan) && held.may_start)
    period = std::max(period, timing::calm_heartbeat_every);
  held.heartbeat_due = now + period;
  Heartbeat heartbeat{runtime_.address, held.task.ticket};
  heartbeat.asks = !held.may_start || now - held.confirmed > timing::ask_lead_every;
  heartbeat.lacks_body = held.task.lacks_body && has_room_for_body(held);
  heartbeat.load = load_like(held.task.order);
  heartbeat.next_in_ms = static_cast<uint16_t>(period / 1ms);
  heartbeat.is_fetching = only_waits_for_store(held);
  if (held.watch) {
    heartbeat.longest_leaf_ms = static_cast<uint32_t>((now - held.began) / 1ms);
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
    heartbeat.longest_leaf_ms = static_cast<uint32_t>(held.lead->longest_leaf() / 1ms);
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

// The answers of one job can be more than a control node passes on in a second, so long ones take
// turns at all the lanes. On a slower lane, an answer would come after the lead had given us up.
Lane Worker::lane_for_answer(const Held& held, size_t size_bytes) const {
  const std::vector<Lane>& lanes = held.task.reply_lanes;
  // A cluster that is set to cut finely is a test, and should meet this with its tiny answers too.
  const bool is_long = size_bytes >= timing::long_answer_bytes || held.task.plan.grain_side > 0;
  if (lanes.empty() || !is_long) return held.lane;
  const Lane lane = lanes[held.task.ticket.part % lanes.size()];
  const bool is_fit =
      runtime_.lanes_up.contains(lane) &&
      runtime_.engine.lag(lane) <= runtime_.engine.lag(held.lane) + timing::young_heartbeat_every;
  return is_fit ? lane : held.lane;
}

void Worker::report(const Held& held, Result<Product> outcome) {
  const Task& task = held.task;
  if (outcome) {
    spdlog::debug("job {}, leaves {}+{}: done {} us after it came, in {} us of CPU",
                  task.order.job_id, task.branch.first_leaf, task.branch.leaves,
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
}

}  // namespace patchcensus
