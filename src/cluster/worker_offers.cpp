// How a leaf finds the worker that has it cached.
//
// A queue gives a leaf to any worker of its pool, but a new map or a new worker leaves some of them
// without it, and fetching takes a hundred times as long as running. So a worker that lacks its
// leaf offers it to the pool, and the lead prefers the first who asks for it. If nobody does, the
// worker asks for leave to fetch it.
#include "cluster/worker.h"

namespace patchcensus {
namespace {

// An offer goes to the pool and its taker's beat to the lead: two trips through a busy lane.
constexpr Duration offer_lasts = std::chrono::milliseconds(45);

}  // namespace

void Worker::look_in_cache(const Task& task, const std::function<void(bool)>& then) {
  offload_for(
      station_.loop, [has_cached = settings_.has_cached, task] { return has_cached(task); }, then);
}

void Worker::offer_unless_cached(Held& held) {
  held.search = Search::in_our_cache;
  look_in_cache(held.task, [this, task = held.task](bool is_cached) {
    Held* still = find(task);
    if (!still || still->search != Search::in_our_cache) return;
    still->search = Search::over;
    if (!is_cached) {
      still->may_start = false;
      still->ruled = station_.loop.now();
      still->offered_until =
          still->ruled + offer_lasts + slack_for(station_.engine.lag(still->lane));
      beat(*still);
      station_.engine.send(still->lane, address_of_pool(pool_for(task.branch, task.plan)),
                           encode(task));
    }
    carry_on();
  });
}

void Worker::on_offer(Lane lane, const Task& task) {
  if (find(task)) return;
  look_in_cache(task, [this, lane, task](bool is_cached) {
    if (!is_cached || leaving_ || !pulls_.contains(lane) || find(task)) return;
    hold(lane, queue_of_pool(settings_.pool), task, /*may_start=*/false).search = Search::over;
    carry_on();
  });
}

}  // namespace patchcensus
