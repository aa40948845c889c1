#include "cluster/map_order.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr std::chrono::duration<double> half_life = std::chrono::minutes(2);
constexpr Duration idle_after = std::chrono::hours(1);
constexpr double small_tasks_worth_loading = 8;

}  // namespace

double MapOrder::Entry::heat_at(Instant now) const {
  return heat * std::exp2((used_at - now) / half_life);
}

std::vector<MapOrder::Entry>::iterator MapOrder::find_or_append(const std::string& folder,
                                                                Instant now) {
  const uint64_t hash = checksum(folder);
  const auto found = std::ranges::find(maps_, hash, &Entry::hash);
  if (found != maps_.end()) return found;
  if (maps_.size() == most_maps) maps_.erase(std::ranges::min_element(maps_, {}, &Entry::used_at));
  return maps_.insert(maps_.end(), {hash, folder, now});
}

void MapOrder::add(const std::string& folder, Instant now) {
  const auto map = find_or_append(folder, now);
  if (std::exchange(map->is_wanted, true)) return;
  std::rotate(maps_.begin(), map, map + 1);
}

bool MapOrder::use(const std::string& folder, bool is_small, Instant now, bool is_job) {
  auto map = find_or_append(folder, now);
  bool has_changed = is_idle(*map) || map->heat == 0;
  has_changed |= is_job && !is_small && !std::exchange(map->has_had_jobs, true);
  map->heat = map->heat_at(now) + 1;
  map->used_at = last_use_ = now;
  if (!map->is_wanted) {
    if (is_small && map->heat < small_tasks_worth_loading) return false;
    add(folder, now);
    return true;
  }
  for (; map != maps_.begin() && map->heat > 2 * map[-1].heat_at(now); --map) {
    std::iter_swap(map, map - 1);
    has_changed = true;
  }
  return has_changed;
}

void MapOrder::remove_if(const std::function<bool(const std::string&)>& condition) {
  std::erase_if(maps_, [&](const Entry& map) { return condition(map.folder); });
}

bool MapOrder::is_idle(const Entry& map) const {
  return last_use_ - map.used_at > idle_after;
}

std::vector<RankedMap> MapOrder::ranked() const {
  std::vector<RankedMap> ranked;
  for (const Entry& map : maps_) {
    if (map.is_wanted)
      ranked.push_back({map.folder, is_idle(map), map.heat > 0 && !is_idle(map), map.has_had_jobs});
  }
  std::ranges::stable_sort(
      ranked, {}, [](const RankedMap& map) { return std::pair(map.is_idle, !map.is_used); });
  return ranked;
}

}  // namespace patchcensus
