// How a map is cut into shards, and a job into tasks.
//
// The whole map is halved again and again into shards. Each belongs to one pool of workers, which
// keep its cells and its index in their caches. Shards usually have equal areas, so that all maps
// of one size have the same (analyses/even_shards.h). Otherwise they have equal costs.
//
// A job cuts each shard further, into as many leaves as its own cost is worth, and every leaf goes
// to the pool that owns the shard. On a busy cluster a cheap job has one leaf for each shard, so
// its messages follow the number of machines (journal/fewer-messages.md). Nobody holds the whole
// tree: each lead works out its own parts.
//
// Shards and pools both come in powers of two, and the shards are dealt out to the pools. So
// all pools own equally many, and when the pools double, each worker keeps half of what it had.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "grid/rect.h"

namespace patchcensus {

// A subtree: a rectangle of the map, and the numbers that its leaves may have.
struct Branch {
  Rect rect;
  uint32_t first_leaf = 0;
  uint32_t leaves = 1;

  [[nodiscard]] bool is_leaf() const { return leaves == 1; }
};

// A larger cluster has larger pools. Each pool costs a job of a burst one task and one merge.
inline constexpr uint32_t max_automatic_pools = 64;

// Two for each core, in a pool of four cores.
inline constexpr uint32_t leaves_per_pool = 8;

// The same for every task of a job.
struct PlanSettings {
  uint32_t pools = 1;
  uint32_t fan_in = 64;               // The most parts that one lead has.
  uint32_t grain_side = 0;            // Cuts fall on multiples of this; zero for whole packs.
  std::vector<uint32_t> empty_pools;  // Those known to have no workers, ascending.
  uint32_t wanted_leaves = leaves_per_pool * pools;  // Large jobs get more.
  // Other jobs fill the cores, so more leaves would gain nothing, and each has a cost.
  bool is_busy = false;
  bool cuts_by_cost = false;  // See LiveMaps::is_cut_by_cost.
};

// What the plan needs to know of the work.
struct WorkArea {
  Rect map;
  Rect bounds;  // The part of the map that the job covers.
  Shape grain;
  // Of a rectangle within one cell of the grain. A pack of typical land is about 1.
  std::function<double(const Rect&)> cost_of;
  // How many times as long as a plain census the job takes.
  double weight = 1;
  // Decides the pool of the first shard, so that small maps do not all go to the same pools.
  uint32_t pool_offset = 0;
  // Whether only a shard's owners can run its leaves without fetching them first.
  bool needs_cache = false;
  // Set if `cost_of` is only a guess, which must stay because the shards were cut by it. A shard
  // that is far costlier than that then gets more leaves than the others.
  std::function<double(const Rect&)> true_cost_of;
  // If so, the bounds are not cut. They go to the pool that owns their centre.
  bool is_one_leaf = false;
  // If set, shards have equal areas, and are as many as if each cell cost this much. Then `cost_of`
  // only decides their leaves, and may be left out by whoever wants none.
  double even_cost_of_a_cell = 0;
  // If set, and false for a part, that part is idle: it takes so little time that it needs no task.
  std::function<bool(const Rect&)> has_work_in;
  // If so, the work is scattered thinly, and no shard is worth more than one leaf.
  bool is_sparse = false;
  // If so, a large branch has few parts, so that many leads share the merging of its long seams.
  bool has_costly_merges = false;
};

struct Part {
  Branch branch;
  double cost = 0;
  // To put the parts together, push each on a stack and then merge the top two this many times.
  uint32_t merges_after = 0;
  uint32_t pool = 0;     // Of a leaf: its shard's, or if that is empty, always the same other one.
  uint32_t shard = 0;    // Of a leaf: a key for rank_of.
  bool is_idle = false;  // See WorkArea::has_work_in. It is then a leaf, however large.
};

// The member of a pool with the lowest rank keeps a shard's first copy, the next its second, and so
// on. This is rendezvous hashing: when a member comes or goes, the others stay in the same order.
[[nodiscard]] uint64_t rank_of(std::string_view worker, uint32_t shard);

// False if the map has too few grains for the pool to get a shard. It does not ask for any costs.
[[nodiscard]] bool may_own_a_shard(uint32_t pool, uint32_t pools, const WorkArea& work_area);

class Plan {
 public:
  // Requires: both outlive it.
  Plan(const WorkArea& work_area, const PlanSettings& settings);

  [[nodiscard]] Branch root() const;

  // The parts of `branch` that the job covers. A leaf is its own only part.
  [[nodiscard]] std::vector<Part> parts_of(const Branch& branch) const;

  // The shards of the whole map that one pool owns.
  [[nodiscard]] std::vector<Rect> shards_of(uint32_t pool) const;

  // The shard that holds the centre of `place`, as a leaf that covers just that place.
  [[nodiscard]] Part leaf_for(const Rect& place) const;

 private:
  [[nodiscard]] bool is_even() const { return work_area_.even_cost_of_a_cell > 0; }
  [[nodiscard]] double cost_in(const Rect& rect) const;
  [[nodiscard]] std::vector<double> slice_costs(const Rect& rect, bool columns, bool by_area) const;
  [[nodiscard]] std::pair<Part, Part> cut_between(bool columns, const Branch& branch,
                                                  bool by_area) const;
  [[nodiscard]] std::pair<Part, Part> bisect_leaves(const Branch& branch,
                                                    bool by_area = false) const;
  [[nodiscard]] Branch counting_leaves(Branch shards) const;
  [[nodiscard]] uint32_t leaves_of_shard(const Rect& shard) const;
  [[nodiscard]] std::pair<Part, Part> bisect(const Branch& branch) const;
  void split(std::vector<Part>& parts, size_t at) const;
  [[nodiscard]] uint32_t owner_of(uint32_t shard) const;
  [[nodiscard]] uint32_t pool_for(uint32_t shard) const;
  void give_home(Part& part) const;

  const WorkArea& work_area_;
  const PlanSettings& settings_;
  std::vector<double> grain_costs_;  // Row by row. Every level of cuts adds them all up again.
  uint32_t shards_ = 1;
  double leaves_per_cost_ = 0;
  uint32_t leaves_per_shard_ = 1;   // Of a usual one.
  uint32_t numbers_per_shard_ = 1;  // For its leaves. Some may go unused.
};

}  // namespace patchcensus
