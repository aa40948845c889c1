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
  task.turn = turn;
  task.is_retry = slots_[part].retries() > 0;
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
  const bool is_hedge = !slot.wants_a_worker();
  const bool is_small_query = is_query() && order_.urgent;
  // An import's source may well be silent for seconds, and to every worker alike.
  if (is_hedge &&
      (order_.map_folders.empty() ||
       !slot.is_worth_a_hedge(now - dispatcher.hedge_after(is_small_query), is_small_query)))
    return;
  const Dispatcher::Wish wish = wish_for(part);
  auto credit = is_hedge ? dispatcher.choose_for_hedge(wish) : dispatcher.choose(wish);
  if (!credit) return is_hedge ? void() : stand_in_line(part, wish);
  choose_at_[part] = now;
  const bool is_offer = credit->is_spare && !is_query();
  Task task =
      task_for(part, is_offer ? timing::small_body_bytes : timing::most_body_bytes_with_task);
  // An answer may have been lost on another lane, so a retry takes no such risk.
  if (!is_query() && !task.is_retry)
    task.reply_lanes.assign(runtime_.lanes_up.begin(), runtime_.lanes_up.end());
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

Candidates Lead::find_candidates(uint32_t number) const {
  const Slot& slot = slots_[number];
  const Part& part = layout_.parts[number];
  const bool is_leaf = part.branch.is_leaf();
  const uint64_t others = slot.retries() + (is_query() ? 0 : slot.times_refused()) +
                          (is_leaf ? 0 : checksum(order_.job_id) + part.branch.first_leaf);
  Candidates found = candidates_for(*pools_, part, map_of(order_), layout_.needs_cache, others);
  if (is_query() || !is_leaf) return found;
  // An import's cells should stay with the worker that will be asked for them first.
  if (order_.kind != import_kind || !layout_.needs_cache) {
    uint64_t in_shard = 0;
    uint64_t before = 0;
    for (const Part& other : layout_.parts) {
      in_shard += other.shard == part.shard ? 1 : 0;
      before += other.shard == part.shard && &other < &part ? 1 : 0;
    }
    deal(found, turn + part.shard / plan_.pools * in_shard + before);
  }
  if (slot.avoids_its_pool() && !found.strangers.empty()) std::swap(found.homes, found.strangers);
  return found;
}

Dispatcher::Wish Lead::wish_for(uint32_t part) {
  const Slot& slot = slots_[part];
  const bool is_leaf = layout_.parts[part].branch.is_leaf();
  const auto [known, is_new] = candidates_.try_emplace(part);
  if (is_new) known->second = find_candidates(part);
  const Duration stay = is_query() ? timing::spill_of_indexed_leaf_after
                                   : timing::spill_after(order_.urgent, layout_.needs_cache);
  const Duration waited = runtime_.loop.now() - started_;
  return {.order = order_,
          .candidates = known->second,
          .is_leaf = is_leaf,
          .may_spill = slot.avoids_its_pool() ||
                       waited >= timing::spill_after(order_.urgent, layout_.needs_cache),
          .is_spare = slot.waits_in_a_worker(),
          .stays_home = !order_.urgent && known->second.have_homes_cells && waited < stay &&
                        !slot.avoids_its_pool() && !slot.is_with_a_sick_worker(runtime_.loop.now()),
          .due = due_,
          .setbacks_of = [&slot](const std::string& worker) { return slot.setbacks_of(worker); }};
}

void Lead::stand_in_line(uint32_t part, const Dispatcher::Wish& wish) {
  const auto offer = [self = weak_from_this(), part] {
    const auto lead = self.lock();
    if (lead && lead->done_ && lead->slots_[part].wants_a_worker()) lead->send_if_wanted(part);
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

void Lead::set_pools(std::shared_ptr<const LivePools> pools) {
  if (pools->count == 0 || !done_) return;
  pools_ = std::move(pools);
  candidates_.clear();
}

LivePools Lead::pools_for(uint32_t part) const {
  if (part >= slots_.size() || layout_.parts[part].branch.is_leaf()) return {};
  LivePools pools{pools_->count, pools_->empty};
  const std::vector<LiveWorker>& all = pools_->workers;
  const uint64_t map = map_of(order_);
  const uint64_t first = all.size() > most_workers_of_a_branch
                             ? checksum(order_.job_id) + part * most_workers_of_a_branch
                             : 0;
  for (size_t i = 0; i < std::min(all.size(), most_workers_of_a_branch); ++i) {
    const LiveWorker& worker = all[(first + i) % all.size()];
    LiveWorker& copy = pools.workers.emplace_back(
        LiveWorker{worker.name, worker.address, worker.cores, worker.seats});
    const auto warmth = std::ranges::find_if(worker.warmth, [&](const MapWarmth& each) {
      return each.map == map || each.map == MapWarmth::any_map;
    });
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
