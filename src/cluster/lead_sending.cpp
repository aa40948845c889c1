// How a lead's tasks get to workers.
#include <spdlog/spdlog.h>

#include "cluster/lead.h"

namespace patchcensus {
namespace {

// So that a branch's task has a bounded size, however large the cluster is.
constexpr size_t most_workers_of_a_branch = 1024;

uint64_t map_of(const Order& order) {
  if (order.map_folders.empty()) return 0;
  return checksum(order.form == OrderForm::whole_query ? order.map_folders.front()
                                                       : folders_of_pass(order).front());
}

}  // namespace

Task Lead::task_for(uint32_t part, size_t most_body_bytes) const {
  Task task{runtime_.address, {id_, part}, order_, plan_, layout_.parts[part].branch};
  task.has_lost_workers = slots_[part].has_lost_workers();
  const std::string& attachment = layout_.attachments[part];
  task.lacks_body = order_.request.size() + attachment.size() > most_body_bytes;
  if (task.lacks_body) {
    task.body_bytes = order_.request.size() + attachment.size();
    task.order.request.clear();
  } else {
    task.attachment = attachment;
  }
  return task;
}

void Lead::send_if_wanted(uint32_t part) {
  Slot& slot = slots_[part];
  Dispatcher& dispatcher = runtime_.dispatcher;
  const Instant now = runtime_.loop.now();
  const bool is_hedge = !goes_direct(order_) || !slot.is_in_queue();
  const bool is_small_query = goes_direct(order_) && order_.urgent;
  const bool is_overlooked =
      (order_.urgent || pools_->has_idle_workers) &&
      slot.is_untaken_since(now - timing::pass_the_queue_after(order_.urgent));
  // An import's source may well be silent for seconds, and to every worker alike.
  if (is_hedge && !is_overlooked &&
      (order_.map_folders.empty() ||
       !slot.is_worth_a_hedge(now - dispatcher.hedge_after(is_small_query), is_small_query)))
    return;
  const Dispatcher::Wish wish = wish_for(part);
  auto credit = is_hedge ? dispatcher.choose_for_hedge(wish) : dispatcher.choose(wish);
  if (!credit) return is_hedge ? void() : stand_in_line(part, wish);
  choose_at_[part] = now;
  Task task = task_for(part, timing::most_body_bytes_with_task);
  spdlog::debug("job {}, leaves {}+{}: sent to {}{}, retry {}", order_.job_id,
                task.branch.first_leaf, task.branch.leaves, credit->worker,
                is_hedge ? " as a hedge" : "", slot.retries());
  task.is_spare = credit->is_spare;
  task.likely_microseconds = static_cast<uint32_t>(likely_time_.count());
  task.pools = pools_for(part);
  runtime_.engine.send(is_hedge || slot.suspects_its_lane() ? lane_for_hedge() : lane_,
                       credit->worker, encode(std::move(task)));
  slot.on_sent(std::move(credit), now);
}

Dispatcher::Wish Lead::wish_for(uint32_t part) {
  const Slot& slot = slots_[part];
  const bool is_leaf = layout_.parts[part].branch.is_leaf();
  const auto [known, is_new] = candidates_.try_emplace(part);
  if (is_new) {
    const uint64_t turn =
        slot.retries() +
        (is_leaf ? 0 : checksum(order_.job_id) + layout_.parts[part].branch.first_leaf);
    known->second =
        candidates_for(*pools_, layout_.parts[part], map_of(order_), layout_.needs_cache, turn);
  }
  const Duration waited = runtime_.loop.now() - started_;
  return {.order = order_,
          .candidates = known->second,
          .is_leaf = is_leaf,
          .may_spill = slot.avoids_its_pool() ||
                       waited >= timing::spill_after(order_.urgent, layout_.needs_cache),
          .is_spare = slot.waits_in_a_worker(),
          .stays_home = goes_direct(order_) && !order_.urgent && known->second.have_homes_cells &&
                        waited < timing::spill_of_indexed_leaf_after && !slot.avoids_its_pool() &&
                        !slot.is_with_a_sick_worker(runtime_.loop.now()),
          .due = due_,
          .setbacks_of = [&slot](const std::string& worker) { return slot.setbacks_of(worker); }};
}

void Lead::stand_in_line(uint32_t part, const Dispatcher::Wish& wish) {
  const auto offer = [self = weak_from_this(), part] {
    const auto lead = self.lock();
    if (lead && lead->done_ && lead->slots_[part].is_in_queue()) lead->send_if_wanted(part);
  };
  if (!runtime_.dispatcher.wait(wish, {id_, part}, offer)) return;
  const Instant spills_at = started_ + timing::spill_after(order_.urgent, layout_.needs_cache);
  const Instant again = runtime_.loop.now() + timing::choose_again_after(order_.urgent);
  choose_at_[part] = wish.may_spill ? again : std::min(again, spills_at);
}

// It may be our lane that is slow, and not the worker.
Lane Lead::lane_for_hedge() const {
  const Engine& engine = runtime_.engine;
  for (const Lane lane : runtime_.lanes_up) {
    if (lane != lane_ && engine.lag(lane) < engine.lag(lane_) + timing::young_heartbeat_every)
      return lane;
  }
  return lane_;
}

void Lead::publish(uint32_t part, Slot::Publish where) {
  using enum Slot::Publish;
  const Slot& slot = slots_[part];
  const Branch& branch = layout_.parts[part].branch;
  spdlog::debug("job {}, leaves {}+{}: {}, retry {}", order_.job_id, branch.first_leaf,
                branch.leaves,
                where == home         ? "published"
                : where == home_again ? "published again"
                : where == next_pool  ? "published for the next pool"
                                      : "published as spare",
                slot.retries());
  const bool is_copy = where != home || slot.retries() > 0;
  Task task = task_for(part, timing::most_body_bytes_in_queue(is_copy));
  task.is_copy = is_copy;
  // A referral or an answer may have been lost on its way, so what follows takes no such risk.
  task.may_be_referred = where == home && slot.retries() <= 1;
  if (!is_copy) task.reply_lanes.assign(runtime_.lanes_up.begin(), runtime_.lanes_up.end());
  const uint32_t pool = layout_.parts[part].pool;
  if (order_.urgent && layout_.needs_cache && !is_copy && runtime_.members_of)
    task.owners = runtime_.members_of(pool);
  task.shard = layout_.parts[part].shard;
  // Every worker pulls the urgent queues, and a lost urgent leaf must not wait for an idle one.
  const bool is_spare = (where == spare || where == spare_and_busy) && !order_.urgent;
  const Queue queue = queue_of(part, where == next_pool ? slot.pools_tried() : 0);
  runtime_.engine.enqueue(lane_, is_spare ? spare_queue : queue, encode(task));
  if (is_spare && where == spare_and_busy) {
    runtime_.engine.enqueue(lane_, queue_of(part, slot.pools_to_skip()), encode(task));
  }
}

Queue Lead::queue_of(uint32_t part, uint32_t pools_to_skip) const {
  if (!layout_.parts[part].branch.is_leaf()) return open_queue;
  if (order_.urgent) return urgent_queue(order_.flow);
  const uint32_t own = layout_.parts[part].pool;
  const uint32_t count = pools_->count > 0 ? pools_->count : plan_.pools;
  const uint32_t pool = pools_to_skip > 0 ? pools_->heir_of((own + pools_to_skip) % count) : own;
  return queue_of_pool(pool, order_.flow);
}

void Lead::set_pools(std::shared_ptr<const LivePools> pools) {
  if (pools->count == 0 || !done_) return;
  pools_ = std::move(pools);
  candidates_.clear();
  for (uint32_t part = 0; !goes_direct(order_) && part < slots_.size(); ++part) {
    const Queue before = queue_of(part);
    layout_.parts[part].pool = pools_->heir_of(layout_.parts[part].pool);
    if (queue_of(part) != before && slots_[part].is_in_queue()) {
      publish(part, Slot::Publish::home_again);
    }
  }
}

LivePools Lead::pools_for(uint32_t part) const {
  if (part >= slots_.size() || layout_.parts[part].branch.is_leaf()) return {};
  LivePools pools{pools_->count, pools_->empty, {}, pools_->has_idle_workers};
  const std::vector<LiveWorker>& all = pools_->workers;
  const uint64_t map = map_of(order_);
  const uint64_t first = all.size() > most_workers_of_a_branch
                             ? checksum(order_.job_id) + part * most_workers_of_a_branch
                             : 0;
  for (size_t i = 0; i < std::min(all.size(), most_workers_of_a_branch); ++i) {
    const LiveWorker& worker = all[(first + i) % all.size()];
    LiveWorker& copy = pools.workers.emplace_back(
        LiveWorker{worker.name, worker.address, worker.cores, worker.seats});
    const auto warmth = std::ranges::find(worker.warmth, map, &MapWarmth::map);
    if (warmth != worker.warmth.end()) copy.warmth = {*warmth};
  }
  return pools;
}

void Lead::send_body(const std::string& worker, const Ticket& ticket) {
  Engine& engine = runtime_.engine;
  // Both sides hold each copy whole, so a long body gets time to arrive before the next is sent.
  const Duration lag =
      engine.lag(lane_) +
      timing::time_to_send(order_.request.size() + layout_.attachments[ticket.part].size());
  if (!slots_[ticket.part].take_wish_for_body(worker, runtime_.loop.now(), lag)) return;
  engine.send(
      lane_, worker,
      encode(TaskBody{runtime_.address, ticket, order_.request, layout_.attachments[ticket.part]}));
}

}  // namespace patchcensus
