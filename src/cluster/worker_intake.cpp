// How a worker gets its tasks.
#include "cluster/worker.h"

namespace patchcensus {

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

// Most leaves of queries, and most calm tasks, are done before their first heartbeat is due. Any
// other task speaks before it starts, so that its lead knows if it kills us.
void Worker::on_task(Lane lane, Task task) {
  if (!runtime_.lanes_up.contains(lane)) return;
  if (Held* const held = find(task)) return send_heartbeat(*held);
  if (refuses(task.order) || (task.is_spare && !has_core_for_spare(task.order))) {
    return runtime_.engine.send(
        lane, task.reply_to, encode(HandBack{runtime_.address, task.ticket, !refuses(task.order)}));
  }
  const bool is_leaf_of_query = task.order.form != OrderForm::job && task.branch.is_leaf();
  const bool is_quiet =
      !task.lacks_body &&
      (is_leaf_of_query || (is_calm(task.order, task.plan) && !task.is_spare && !task.is_retry));
  if (!is_leaf_of_query) settings_.expect_stamp(task.order.stamp, /*is_newest=*/false);
  const bool may_start = !task.lacks_body;
  Held held{lane, std::move(task), runtime_.loop.now(), may_start};
  held.heartbeat_due =
      held.came + (is_leaf_of_query ? timing::young_heartbeat_every : timing::calm_heartbeat_every);
  const auto due_of = [](const Held& any) {
    return any.came + timing::gives_way_for(Duration(any.task.likely_microseconds));
  };
  const auto is_later = [&, due = due_of(held)](const Held& other) { return due_of(other) > due; };
  const auto next =
      is_leaf_of_query && is_quiet ? std::ranges::find_if(held_, is_later) : held_.end();
  Held& kept = *held_.insert(next, std::move(held));
  if (!is_quiet) send_heartbeat(kept);
  carry_on();
}

// Those with large bodies keep their order, in which they take turns for those.
void Worker::let_other_users_pass(const Held& started) {
  const Order& own = started.task.order;
  if (own.form != OrderForm::job) return;
  Holdings passed;
  for (auto next = held_.begin(); next != held_.end();) {
    const auto held = next++;
    const Task& task = held->task;
    if (!held->watch && task.branch.is_leaf() && task.order.form == OrderForm::job &&
        task.body_bytes == 0 && task.order.user == own.user)
      passed.splice(passed.end(), held_, held);
  }
  held_.splice(held_.end(), passed);
}

bool Worker::has_core_for_spare(const Order& order) const {
  if (order.urgent) return load_like(order) < settings_.cores;
  return is_mostly_idle(load_like(order)) &&
         runtime_.loop.now() - idle_since_ >= timing::take_spare_tasks_after;
}

// Every leaf is in the way of one that gives way.
uint32_t Worker::load_like(const Order& order) const {
  const auto counts = [&](const Order& other) {
    return order.gives_way || priority_of(other) == priority_of(order);
  };
  return std::ranges::count_if(running_leaves_, counts) +
         std::ranges::count_if(held_, [&](const Held& held) {
           return !held.watch && held.task.branch.is_leaf() && counts(held.task.order);
         });
}

Worker::Held* Worker::find(const Task& task) {
  const auto held = std::ranges::find_if(
      held_, [&](const Held& each) { return each.is_for(task.reply_to, task.ticket); });
  return held == held_.end() ? nullptr : &*held;
}

}  // namespace patchcensus
