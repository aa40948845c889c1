#include "cluster/referral.h"

#include "base/working_for.h"

namespace patchcensus {
namespace {

// Fetching a pack takes several times as long as labeling it from cached cells.
constexpr uint64_t fetch_over_labeling = 8;

// The last digits of a shortfall are the number of the copy, which settles ties.
constexpr uint64_t most_copies = 1000;

// Zero if the cache has all that the task needs. A map that cannot be opened counts as cached, so
// that the task runs and reports why.
uint64_t shortfall_of(Workloads& workloads, const WantedFiles* wanted,
                      const std::vector<std::string>& folders, const Rect& rect) {
  uint64_t missing = 0;
  for (const std::string& folder : folders) {
    const auto map =
        unless_out_of_memory([&] { return workloads.open_map(folder); }).value_or(nullptr);
    if (!map) return 0;
    // The other maps' indexes lie with their own shards, in other pools.
    const bool wants_index = folder == folders.front();
    for (const size_t pack : map->manifest().grid().touching(intersect(rect, map->info().rect()))) {
      missing += map->has_cached(pack, PackFile::cells) ? 0 : fetch_over_labeling;
      missing += !wants_index || map->has_cached(pack, PackFile::index) ? 0 : 1;
    }
  }
  const auto copy = wanted != nullptr ? wanted->copy_at(folders.front(), rect) : std::nullopt;
  return missing == 0 ? 0 : missing * most_copies + copy.value_or(most_copies - 1);
}

}  // namespace

void Referrals::on_task(Lane lane, Queue queue, Task task) {
  // Each worker begins with another owner, so that one of them does not get all the urgent leaves.
  std::vector<std::string> partners = std::exchange(task.owners, {});
  std::erase(partners, runtime_.address);
  const WorkerCache& cache = runtime_.workloads.cache();
  const bool has_own_cache = cache.files && !cache.is_shared;
  if (task.order.kind == import_kind && !task.is_copy && has_own_cache &&
      runtime_.workloads.store().is_remote()) {
    if (const std::string keeper = keeper_of(task, queue); !keeper.empty()) {
      return send(lane, keeper, {std::move(task), queue, {}, keeper}, /*is_from_queue=*/true);
    }
  }
  std::ranges::sort(partners, {},
                    [&](const std::string& owner) { return checksum(runtime_.address + owner); });
  for (const Partner& partner : partners_) {
    if (queue == queue_of_pool(partner.pool, task.order.flow)) partners.push_back(partner.address);
  }
  if (partners.empty() || task.order.map_folders.empty() || !has_own_cache) {
    return worker_.take(lane, queue, std::move(task));
  }
  on_referral(lane, {.task = std::move(task), .queue = queue, .to_ask = std::move(partners)});
}

// The address of the partner that keeps the first copy of the task's shard, unless we do.
std::string Referrals::keeper_of(const Task& task, Queue queue) const {
  const auto wanted = loader_.wanted();
  if (!wanted) return "";
  const Partner self{.name = loader_.worker(), .seats = static_cast<uint32_t>(share_.seats.size())};
  std::pair<uint64_t, std::string> best{wanted->rank_of_member(self, task.shard), ""};
  for (const Partner& partner : partners_) {
    if (queue != queue_of_pool(partner.pool, task.order.flow)) continue;
    best = std::min(best, {wanted->rank_of_member(partner, task.shard), partner.address});
  }
  return best.second;
}

void Referrals::on_referral(Lane lane, Referral referral) {
  const std::vector<std::string> folders = folders_of_pass(referral.task.order);
  if (!runtime_.workloads.cache().files) return pass_on(lane, std::move(referral), UINT64_MAX - 1);
  if (referral.best_worker == runtime_.address || folders.empty()) {
    return worker_.take(lane, referral.queue, std::move(referral.task));
  }
  if (worker_.keeps_away(referral.task.order))
    return pass_on(lane, std::move(referral), UINT64_MAX - 1);
  const bool is_our_shard = !referral.task.order.urgent && folders.size() == 1;
  if (is_our_shard && loader_.has_all_of(folders.front())) {
    return pass_on(lane, std::move(referral), 0);
  }
  const auto look = for_job(referral.task.order.job_id,
                            [&workloads = runtime_.workloads, wanted = loader_.wanted(), folders,
                             rect = referral.task.branch.rect] {
                              return shortfall_of(workloads, wanted.get(), folders, rect);
                            });
  const auto entry = waiting_.insert(waiting_.end(), {lane, std::move(referral)});
  // If the manifest hangs, the task runs all the same, so that its job learns of that.
  runtime_.steps.offload_or("", look, uint64_t{0}, [this, entry](uint64_t shortfall) {
    Waiting done = std::move(*entry);
    waiting_.erase(entry);
    loader_.on_use(done.referral.task.order, /*has_missed_cache=*/shortfall > 0);
    pass_on(done.lane, std::move(done.referral), shortfall);
  });
}

// Less than the shortfall of any missing file. An urgent leaf waits for no backlog, and a worker
// that pulled the task itself had room for it.
uint64_t Referrals::busyness_for(const Referral& referral) const {
  if (worker_.holds(referral.task)) return most_copies - 1;
  if (referral.best_worker.empty() || referral.task.order.urgent) return 0;
  return std::min<uint64_t>(worker_.backlog(), most_copies - 2);
}

void Referrals::pass_on(Lane lane, Referral referral, uint64_t shortfall) {
  const bool is_from_queue = referral.best_worker.empty();
  if (shortfall == 0) shortfall = busyness_for(referral);
  if (shortfall < referral.least_shortfall) {
    referral.least_shortfall = shortfall;
    referral.best_worker = runtime_.address;
  }
  std::string next = referral.best_worker;
  if (shortfall > 0 && !referral.to_ask.empty()) {
    next = std::move(referral.to_ask.back());
    referral.to_ask.pop_back();
  }
  if (next == runtime_.address) return worker_.take(lane, referral.queue, std::move(referral.task));
  send(lane, next, referral, is_from_queue);
}

void Referrals::send(Lane lane, const std::string& to, const Referral& referral,
                     bool is_from_queue) {
  runtime_.engine.send(lane, to, encode(referral));
  // An urgent leaf has waited so little that its lead's next copy is near anyway.
  if (const Task& task = referral.task; is_from_queue && !task.order.urgent) {
    runtime_.engine.send(lane, task.reply_to, encode(Referred{runtime_.address, task.ticket}));
  }
  worker_.on_sent();
}

}  // namespace patchcensus
