#include "cluster/shard_loader.h"

#include <algorithm>
#include <new>

#include "cluster/census_workload.h"
#include "grid/margin.h"
#include "label/cores.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr size_t most_maps = 16;

// Hundreds of workers that each kept one request open would put seconds of queue in front of every
// job that needs the store. So after a read, a worker rests for the square of its duration over
// this time. That is next to nothing while the store is prompt, and it holds the store's delay to a
// few tenths of a second when it is saturated, with nobody counting the workers.
constexpr Duration delay_that_doubles = 40ms;
constexpr Duration longest_rest = 5s;

}  // namespace

void ShardLoader::on_assignment(const Assignment& assignment) {
  const Assignment old = std::exchange(assignment_, assignment);
  const auto lists = [](const Assignment& each, const std::string& map) {
    return std::ranges::find(each.maps, map) != each.maps.end();
  };
  for (auto map = assignment.maps.rbegin(); map != assignment.maps.rend(); ++map) {
    if (!lists(old, *map)) put_first(*map);
  }
  start_pass();
}

void ShardLoader::on_leaf_end(const Task& task, const Effort& effort, Duration took) {
  --leaves_running_;
  if (effort.store_bytes > 0 && station_.workloads.has_remote_store()) rest_after_reading(took);
  const auto* census = std::get_if<CensusOrder>(&task.order.what);
  if (census != nullptr && !task.order.urgent) {
    const bool is_other_map = put_first(census->map_folder);
    if (effort.cache_misses > 0) {
      if (is_other_map || !pass_) return start_pass();
      needs_another_pass_ = true;
    }
  }
  carry_on();
}

// Says whether another map was first.
bool ShardLoader::put_first(const std::string& map) {
  if (!maps_.empty() && maps_.front() == map) return false;
  std::erase(maps_, map);
  maps_.insert(maps_.begin(), map);
  if (maps_.size() > most_maps) maps_.pop_back();
  return true;
}

void ShardLoader::start_pass() {
  if (assignment_.share.pools == 0 || station_.workloads.shard_budget_bytes(1) == 0) return;
  needs_another_pass_ = false;
  pass_ = std::make_shared<Pass>(Pass{.maps = {maps_.rbegin(), maps_.rend()}, .seed = dice_()});
  carry_on();
}

void ShardLoader::rest_after_reading(Duration took) {
  const Duration usual = std::min(took * took.count() / delay_that_doubles.count(), longest_rest);
  const Duration rest = usual * static_cast<int64_t>(50 + dice_() % 100) / 100;
  rests_until_ = station_.loop.now() + rest;
  station_.loop.after(rest, [this] { carry_on(); });
}

void ShardLoader::carry_on() {
  const Instant now = station_.loop.now();
  if (!pass_ || leaves_running_ > 0 || is_stepping_ || now < rests_until_) return;
  if (pass_->maps.empty() && pass_->steps.empty()) {
    pass_.reset();
    if (needs_another_pass_) start_pass();
    return;
  }
  is_stepping_ = true;
  offload_for(
      station_.loop,
      [pass = pass_, assignment = assignment_, &workloads = station_.workloads] {
        try {
          return advance(*pass, assignment, workloads);
        } catch (const std::bad_alloc&) {
          // Nobody waits for this work, and every worker does it, so it must not end the process.
          pass->steps.clear();
          return false;
        }
      },
      [this, now](bool has_read_store) {
        is_stepping_ = false;
        if (has_read_store) rest_after_reading(station_.loop.now() - now);
        carry_on();
      });
}

// A map that cannot be read is skipped. A job on it will report why, and ask for another pass.
bool ShardLoader::advance(Pass& pass, const Assignment& assignment, Workloads& workloads) {
  if (pass.steps.empty()) {
    const std::string folder = pass.maps.back();
    pass.maps.pop_back();
    pass.map = workloads.open_map(folder).value_or(nullptr);
    if (pass.map) pass.steps = steps_for(pass, assignment);
    return false;
  }
  const auto [rect, is_index] = pass.steps.back();
  pass.steps.pop_back();
  const uint64_t read_before = bytes_read_by_thread().from_store;
  const Result<uint64_t> size_bytes =
      is_index ? pass.map->cache_index(rect) : pass.map->cache_cells(rect);
  if (!size_bytes) pass.steps.clear();
  pass.cached_bytes += size_bytes.value_or(0);
  if (pass.cached_bytes > workloads.shard_budget_bytes(assignment.share.pools)) pass = {};
  return !is_index && bytes_read_by_thread().from_store > read_before;
}

// Each pack is indexed right after it is fetched, which gives the store a rest anyway. The packs
// come in random order, so that workers who share a cache seldom build the same index.
std::vector<ShardLoader::Step> ShardLoader::steps_for(const Pass& pass,
                                                      const Assignment& assignment) {
  const PackedMap& map = *pass.map;
  const PlanSettings settings{.pools = assignment.share.pools, .grain_side = assignment.grain_side};
  const Territory territory = census_territory(pass.map, map.info().rect(), settings);
  const Frame frame{
      .bounds = map.info().rect(), .edge_depth = max_edge_depth, .wraps = map.info().wraps};
  std::vector<Rect> own;
  std::vector<Step> steps;
  for (const Rect& shard : Plan(territory, settings).shards_of(assignment.share.pool)) {
    for (const MarginPart& near : parts_with_margin(shard, frame)) {
      for (const Rect& part : tiles_of(near.rect, {pack_side, pack_side})) {
        if (map.uniform_code(part)) continue;
        intersect(part, shard).empty() ? steps.push_back({part}) : own.push_back(part);
      }
    }
  }
  std::ranges::shuffle(own, std::minstd_rand(pass.seed));
  for (const Rect& part : own) steps.insert(steps.end(), {{part, true}, {part, false}});
  return steps;
}

}  // namespace patchcensus
