#include "cluster/warmer.h"

#include "cluster/census_workload.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration least_rest = 500ms;
constexpr Duration turn_of_a_pool = 100ms;

// If one leaf was slow, others are too, and their job may still need the store.
Duration rest_after_work(Duration took) {
  return least_rest + 2 * took;
}

// Hundreds of workers that each kept one request open would put seconds of queue before every
// job's result. So they rest by the square of the store's delay: not at all while it is prompt, and
// enough to hold that delay to a few tenths of a second when it is saturated.
Duration rest_after_fetch(Duration took) {
  if (took < 50ms) return {};
  return std::min<Duration>(took * took.count() / Duration(20ms).count(), 10s);
}

std::vector<size_t> packs_of_pool(const std::shared_ptr<const PackedMap>& map, uint32_t pool,
                                  const PlanSettings& plan) {
  const Territory territory = census_territory(map, map->info().rect(), plan);
  std::vector<size_t> packs;
  for (const Rect& pair : pairs_of_pool(pool % plan.pools, territory, plan)) {
    std::ranges::copy(map->manifest().grid().touching(pair), std::back_inserter(packs));
  }
  return packs;
}

}  // namespace

Warmer::Warmer(Station& station, uint32_t pool)
    : station_(station), pool_(pool), dice_(checksum(station.address)) {}

void Warmer::on_forecast(const Forecast& forecast) {
  if (wish_for(forecast)) go_on_after(least_rest + wait_for_our_turn());
}

void Warmer::on_work(const Task& task) {
  working_since_ = station_.loop.now();
  const auto* census = std::get_if<CensusOrder>(&task.order.what);
  if (census && !task.order.urgent) wish_for({census->map_folder, task.plan});
}

void Warmer::on_rest() {
  const Duration took = station_.loop.now() - *std::exchange(working_since_, {});
  go_on_after(rest_after_work(took) + wait_for_our_turn());
}

void Warmer::on_fetching(const Fetching& fetching) {
  const Duration took = std::chrono::milliseconds(fetching.for_ms);
  go_on_after(longest_beat_period + rest_after_work(took) + wait_for_our_turn());
}

// Workers fall idle together. If they all began at once, the store would have seconds of queue
// before the first of them had learnt that it is slow.
Duration Warmer::wait_for_our_turn() {
  return wanted_ ? turn_of_a_pool * static_cast<int64_t>(dice_() % wanted_->of.plan.pools)
                 : Duration{};
}

// Says whether the wish is new.
bool Warmer::wish_for(const Forecast& forecast) {
  if (forecast.map_folder == warm_map_) return false;
  if (wanted_ && wanted_->of.map_folder == forecast.map_folder) {
    wanted_->of.spread_ms = std::max(wanted_->of.spread_ms, forecast.spread_ms);
    return false;
  }
  wanted_ = Share{forecast};
  return true;
}

void Warmer::go_on_after(Duration rest) {
  if (!wanted_) return;
  rest = std::max(rest, wanted_->next_step_at - station_.loop.now());
  station_.loop.after(rest, [this, rests = ++rests_] {
    if (rests != rests_ || !wanted_ || working_since_) return;
    is_stepping_ ? go_on_after(least_rest) : step();
  });
}

// Trouble with the store is for a job to report, and that job renews the wish.
void Warmer::step() {
  is_stepping_ = true;
  const auto work = [&workloads = station_.workloads, share = *wanted_, pool = pool_] {
    return advance(share, pool, workloads);
  };
  offload_for(station_.loop, work,
              [this, folder = wanted_->of.map_folder, rests = rests_,
               began = station_.loop.now()](Result<Share> share) {
                is_stepping_ = false;
                if (wanted_->of.map_folder != folder) return;
                if (share && share->missing.empty()) warm_map_ = folder;
                if (!share || share->missing.empty()) return wanted_.reset();
                share->of = wanted_->of;
                wanted_ = std::move(*share);
                const Instant now = station_.loop.now();
                wanted_->next_step_at = now + rest_after_step(now - began);
                if (rests == rests_) go_on_after({});
              });
}

Duration Warmer::rest_after_step(Duration took) {
  const Duration even_pace = std::chrono::milliseconds(wanted_->of.spread_ms) / wanted_->packs;
  const auto percent = static_cast<int64_t>(50 + dice_() % 100);
  return std::max(rest_after_fetch(took), even_pace) * percent / 100;
}

// Finds what is missing, and after that fetches one pack each time.
Result<Warmer::Share> Warmer::advance(Share share, uint32_t pool, Workloads& workloads) {
  if (!share.map) {
    TRY_ASSIGN(share.map, workloads.open_map(share.of.map_folder));
    share.missing = share.map->worth_prefetching(packs_of_pool(share.map, pool, share.of.plan));
    share.packs = std::ssize(share.missing);
    return share;
  }
  TRY(share.map->prefetch(share.missing.back()));
  share.missing.pop_back();
  return share;
}

}  // namespace patchcensus
