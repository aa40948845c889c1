// How a worker gets its tasks.
#include "cluster/worker.h"

namespace patchcensus {
namespace {

constexpr Queue no_queue = UINT32_MAX;

}  // namespace

void Worker::on_decision(const Decision& decision) {
  const auto is_meant = [&](const Held& held) {
    return held.is_for(decision.lead_address, decision.ticket);
  };
  silent_leads_.erase(decision.lead_address);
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
  if (refuses(task.order) || (task.is_spare && !has_core_for_spare(task.order))) {
    return runtime_.engine.send(
        lane, task.reply_to, encode(HandBack{runtime_.address, task.ticket, !refuses(task.order)}));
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
  if (refuses(task.order)) {
    task.is_copy = true;
    task.may_be_referred = false;
    return runtime_.engine.enqueue(lane, queue, encode(task));
  }
  settings_.expect_stamp(task.order.stamp, /*is_newest=*/false);
  // A copy waits until its lead says that it is still wanted. So does a task without its body,
  // or of a lead that fell silent, which would otherwise hold a place here for long.
  const bool may_start =
      !task.is_copy && !task.lacks_body && !silent_leads_.contains(task.reply_to);
  held_.push_back({lane, queue, std::move(task), runtime_.loop.now(), may_start});
  send_heartbeat(held_.back());
  carry_on();
}

Worker::Held* Worker::find(const Task& task) {
  const auto held = std::ranges::find_if(
      held_, [&](const Held& each) { return each.is_for(task.reply_to, task.ticket); });
  return held == held_.end() ? nullptr : &*held;
}

uint32_t Worker::backlog() const {
  return std::max(held_leaves().count(), settings_.cores) - settings_.cores;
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

void Worker::pause_pulling(Queue queue) {
  paused_until_[queue] = runtime_.loop.now() + timing::pause_after_failure;
  carry_on_after(timing::pause_after_failure);
}

}  // namespace patchcensus
