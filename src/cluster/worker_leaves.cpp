// How a worker runs a leaf: its turn, its thread, its memory, and its waits for the store.
#include <spdlog/spdlog.h>

#include "analyses/request_tail.h"
#include "base/memory_ceiling.h"
#include "base/process_memory.h"
#include "base/store_wait.h"
#include "base/working_for.h"
#include "cluster/worker.h"
#include "store/circuit_breaker.h"

namespace patchcensus {
namespace {

bool is_small_query(const Order& order) {
  return order.urgent && order.form != OrderForm::job;
}

// Each has a thread, whose whole stack RLIMIT_DATA would count. 32 let a core answer 100 queries a
// second that each wait 0.3 s. A large query's leaf may hold much memory.
uint32_t most_waits_per_core(const Order& order) {
  if (!order.urgent) return 2 * most_leaves_per_core;
  static const bool has_data_limit = data_limit_bytes() != UINT64_MAX;
  return has_data_limit ? 8 : 32;
}

// A user's small queries have an account of processor time to themselves. Otherwise the farms of a
// portal would run at a low priority because of its states.
std::string payer_of(const Order& order) {
  if (order.gives_way) return order.user + "\ngives way";
  return is_small_query(order) ? order.user + "\nsmall" : order.user;
}

Result<Product> traced(const std::string& worker, const Order& order,
                       const std::function<Result<Product>()>& leaf) {
  if (order.form == OrderForm::job) return leaf();
  Tracing tracing(worker, order.traceparent);
  const uint64_t start = wall_clock_microseconds();
  TRY_ASSIGN(Product product, leaf());
  tracing.end_step({.what = "task", .start_microseconds = start});
  product.effort.trace = std::move(tracing.trace);
  return product;
}

}  // namespace

void Worker::start_leaf_if_it_may(Held& held) {
  const Order& order = held.task.order;
  if (awaits_memory(order)) return;
  if (settings_.is_behind_with_sending()) return;  // We look again at its next heartbeat.
  if (loader_.holds_back(order, running_leaves_)) return;
  if (!has_turn_here(order)) return;
  if (order.gives_way) settings_.lower_priority_of(payer_of(order));
  run_leaf(held);
}

// A small query passes the leaves that wait for the store. So does a large one, but unless the
// store is silent only a few for each core, since they will soon compute side by side.
bool Worker::has_turn_here(const Order& order) const {
  if (has_turn(order, running_leaves_, settings_.cores)) return true;
  if (order.form == OrderForm::job || fetching_in_place_.empty()) return false;
  if (!order.urgent && running_leaves_.size() >= size_t{most_leaves_per_core} * settings_.cores &&
      settings_.store_silence() < store_silence_limit)
    return false;
  std::list<Order> computing;
  for (const Order& other : running_leaves_) {
    if (fetching_in_place_.contains(&other)) continue;
    Order& outline = computing.emplace_back();
    std::tie(outline.user, outline.urgent, outline.form, outline.gives_way) =
        std::tie(other.user, other.urgent, other.form, other.gives_way);
  }
  return has_turn(order, computing, settings_.cores);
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
  held.began = runtime_.loop.now();
  const auto work = [this, compute = runtime_.run_leaf, task, place, watch = held.watch, scope] {
    const StoreWait::Listener on_wait = [&](bool is_waiting) {
      if (!may_wait_for_store(task->order, is_waiting)) return false;
      MemoryMeter unlimited;
      const MeteredMemory not_the_tasks(unlimited);
      runtime_.loop.after(
          {}, [this, task, place, is_waiting] { on_store_wait(*place, task->order, is_waiting); });
      return true;
    };
    const StoreWait::Listening listening(&on_wait);
    const WorkingFor working(task->order.job_id);
    return traced(settings_.name, task->order,
                  [&] { return metered([&] { return compute(*task, *scope, *watch); }); });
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

// On the leaf's thread. A query's leaf that finds too many waiting fails, and its lead tries again.
// If it waited in its place instead, a silent store would soon have stopped every core.
bool Worker::may_wait_for_store(const Order& order, bool is_waiting) {
  if (order.form == OrderForm::job) return true;
  std::atomic<uint32_t>& waits = waits_of_queries_[order.urgent ? 1 : 0];
  if (is_waiting && ++waits <= most_waits_per_core(order) * settings_.cores) return true;
  --waits;
  return !is_waiting;
}

// Whether the task is a query's, and others may have its places here and on its control node.
bool Worker::only_waits_for_store(const Held& held) const {
  const Order& order = held.task.order;
  if (order.form == OrderForm::job) return false;
  const bool is_silent = settings_.store_silence() >= store_silence_limit;
  if (held.lead) return held.lead->is_computing() ? is_silent : held.lead->waits_only_for_store();
  return held.watch && held.place->is_fetching && (order.urgent || is_silent);
}

void Worker::on_store_wait(LeafPlace& place, const Order& order, bool is_waiting) {
  if (!is_waiting && place.is_fetching && !place.running) return take_place(place, order);
  if (!is_waiting) return end_fetching(place, order);
  if (!place.running) return;
  if (is_small_query(order)) {
    leave_place(place, order);
  } else {
    fetching_in_place_.insert(&**place.running);
  }
  place.is_fetching = true;
  settings_.count_waiting_thread(payer_of(order), 1);
  carry_on();
}

void Worker::end_fetching(LeafPlace& place, const Order& order) {
  if (!std::exchange(place.is_fetching, false)) return;
  if (place.running) fetching_in_place_.erase(&**place.running);
  settings_.count_waiting_thread(payer_of(order), -1);
}

void Worker::take_place(LeafPlace& place, const Order& order) {
  leave_place(place, order);
  place.running = running_leaves_.insert(running_leaves_.end(), order);
  loader_.on_leaves_running(running_leaves_.size());
}

void Worker::leave_place(LeafPlace& place, const Order& order) {
  end_fetching(place, order);
  const auto leaf = std::exchange(place.running, std::nullopt);
  if (!leaf) return;
  if (!is_mostly_idle(running_leaves_.size())) idle_since_ = runtime_.loop.now();
  running_leaves_.erase(*leaf);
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

}  // namespace patchcensus
