#include "cluster/shard_loader.h"

#include <algorithm>
#include <new>

#include "analyses/census/census_workload.h"
#include "grid/margin.h"
#include "label/cores.h"

namespace patchcensus {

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

// A large job puts its map first. If its leaf missed the cache, the shards are checked again.
void ShardLoader::on_leaf_end(const Task& task, const Effort& effort) {
  --leaves_running_;
  if (!task.order.map_folders.empty() && !task.order.urgent) {
    const bool is_other_map = put_first(task.order.map_folders.front());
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
  if (maps_.size() > timing::most_preloaded_maps) maps_.pop_back();
  return true;
}

void ShardLoader::start_pass() {
  if (assignment_.share.pools == 0 || runtime_.workloads.shard_budget_bytes(1, 1) == 0) return;
  needs_another_pass_ = false;
  pass_ = std::make_shared<Pass>(Pass{.seed = dice_(), .core = core_, .cores = cores_});
  for (const Content content : {Content::indexes, Content::cells}) {
    for (auto map = maps_.rbegin(); map != maps_.rend(); ++map) {
      pass_->rounds.push_back({*map, content});
    }
  }
  carry_on();
}

// The pause leaves the store free for jobs. Its length varies, so that loaders do not read in step.
void ShardLoader::pause_after_read(Duration took) {
  const auto percent = static_cast<int64_t>(50 + dice_() % 100);
  const Duration pause = timing::pause_after_read(took) * percent / 100;
  paused_until_ = runtime_.loop.now() + pause;
  runtime_.loop.after(pause, [this] { carry_on(); });
}

void ShardLoader::carry_on() {
  const Instant now = runtime_.loop.now();
  if (!pass_ || leaves_running_ > core_ || is_stepping_ || now < paused_until_) return;
  if (pass_->is_over()) {
    pass_.reset();
    if (needs_another_pass_) start_pass();
    return;
  }
  is_stepping_ = true;
  offload_for(
      runtime_.loop,
      [pass = pass_, assignment = assignment_, &workloads = runtime_.workloads] {
        try {
          return advance(*pass, assignment, workloads);
        } catch (const std::bad_alloc&) {
          // Nobody waits for this work, and every worker does it, so it must not end the process.
          pass->parts.clear();
          return false;
        }
      },
      [this, now](bool has_read_store) {
        is_stepping_ = false;
        if (has_read_store) pause_after_read(runtime_.loop.now() - now);
        carry_on();
      });
}

// Passes over whatever is cached already, which costs a look at each file.
bool ShardLoader::advance(Pass& pass, const Assignment& assignment, Workloads& workloads) {
  const BytesRead before = bytes_read_by_thread();
  const PoolShare& share = assignment.share;
  const uint64_t budget_bytes =
      workloads.shard_budget_bytes(share.own_pools().size(), share.pools) / pass.cores;
  while (!pass.is_over()) {
    pass.parts.empty() ? begin_round(pass, assignment, workloads) : cache_next_part(pass);
    if (pass.cached_bytes > budget_bytes) pass = {};
    const BytesRead after = bytes_read_by_thread();
    if (after.from_store > before.from_store) return workloads.has_remote_store();
    if (after.from_cache > before.from_cache) break;
  }
  return false;
}

// A map that cannot be read is skipped. A job on it will report why, and ask for another pass.
void ShardLoader::begin_round(Pass& pass, const Assignment& assignment, Workloads& workloads) {
  const Round round = pass.rounds.back();
  pass.rounds.pop_back();
  pass.content = round.content;
  pass.map = workloads.open_map(round.map_folder).value_or(nullptr);
  if (!pass.map) return;

  const PackedMap& map = *pass.map;
  const PlanSettings settings{.pools = assignment.share.pools, .grain_side = assignment.grain_side};
  const WorkArea work_area = census_work_area(pass.map, map.info().rect(), settings);
  const Frame frame{
      .bounds = map.info().rect(), .edge_depth = max_edge_depth, .wraps = map.info().wraps};
  const Plan plan(work_area, settings);
  std::vector<Rect> shards;
  for (const uint32_t pool : assignment.share.own_pools())
    std::ranges::copy(plan.shards_of(pool), std::back_inserter(shards));
  std::vector<Rect> own;
  for (const Rect& shard : shards) {
    for (const MarginPart& near : parts_with_margin(shard, frame)) {
      for (const Rect& part : tiles_of(near.rect, {pack_side, pack_side})) {
        const int64_t diagonal = part.col / pack_side + 3 * (part.row / pack_side);
        if (diagonal % pass.cores != pass.core || map.uniform_code(part)) continue;
        if (!intersect(part, shard).empty()) {
          own.push_back(part);
        } else if (round.content == Content::cells) {
          pass.parts.push_back(part);
        }
      }
    }
  }
  // Workers who share a cache then seldom build the same index.
  std::ranges::shuffle(own, std::minstd_rand(pass.seed));
  pass.parts.insert(pass.parts.end(), own.begin(), own.end());
}

void ShardLoader::cache_next_part(Pass& pass) {
  const Rect part = pass.parts.back();
  pass.parts.pop_back();
  const Result<uint64_t> size_bytes =
      pass.content == Content::cells ? pass.map->cache_cells(part) : pass.map->cache_index(part);
  if (!size_bytes) pass.parts.clear();
  pass.cached_bytes += size_bytes.value_or(0);
}

}  // namespace patchcensus
