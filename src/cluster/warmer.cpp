#include "cluster/warmer.h"

namespace patchcensus {
namespace {

constexpr Duration least_rest = std::chrono::milliseconds(500);

// If one leaf was slow, others are too, and their job may still need the store.
Duration rest_after(Duration work) {
  return least_rest + 2 * work;
}

const std::string& map_of(const Order& order) {
  return std::get<CensusOrder>(order.what).map_folder;
}

}  // namespace

void Warmer::on_forecast(const Forecast& forecast) {
  if (forecast.map_folder == warm_map_ ||
      (wanted_ && map_of(wanted_->order) == forecast.map_folder))
    return;
  wanted_ = Wish{{.what = CensusOrder{forecast.map_folder, "{}"}}, forecast.plan, true};
  stop();
  if (!working_since_) warm_after(least_rest);
}

void Warmer::on_work(const Task& task) {
  stop();
  working_since_ = station_.loop.now();
  const bool reads_a_map = std::holds_alternative<CensusOrder>(task.order.what);
  if (reads_a_map && !task.order.urgent && map_of(task.order) != warm_map_)
    wanted_ = Wish{task.order, task.plan};
}

void Warmer::on_rest() {
  const Duration worked = station_.loop.now() - *std::exchange(working_since_, {});
  warm_after(rest_after(worked));
}

void Warmer::on_fetching(const Fetching& fetching) {
  stop();
  if (!working_since_)
    warm_after(longest_beat_period + rest_after(std::chrono::milliseconds(fetching.for_ms)));
}

void Warmer::stop() {
  ++stops_;
  if (running_) running_->abandoned = true;
}

void Warmer::warm_after(Duration rest) {
  if (!wanted_) return;
  station_.loop.after(rest, [this, stops = stops_] {
    if (stops != stops_ || !wanted_) return;
    running_ ? warm_after(least_rest) : warm();
  });
}

// A store on our own disk is worth copying only for a map that has proved to be in use.
void Warmer::warm() {
  running_ = std::make_shared<LeafWatch>();
  enum class End { warm, needless, stopped };
  const auto work = [&workloads = station_.workloads, wish = *wanted_, pool = pool_,
                     watch = running_] {
    const auto workload = workloads.open(wish.order);
    if (!workload || (wish.is_forecast && !(*workload)->territory(wish.plan).needs_cache))
      return End::needless;
    return (*workload)->warm(pool % wish.plan.pools, wish.plan, *watch) ? End::warm : End::stopped;
  };
  offload_for(station_.loop, work, [this, map = map_of(wanted_->order), stops = stops_](End end) {
    running_.reset();
    if (end == End::warm) warm_map_ = map;
    if (end != End::stopped && stops == stops_) wanted_.reset();
  });
}

}  // namespace patchcensus
