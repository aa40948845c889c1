// How a job is cut into tasks.
//
// The whole map is halved again and again into leaves of about equal cost, so cities get small
// leaves and oceans large ones. The cuts depend on the map and not on the job. A leaf therefore
// goes to the same pool every time, where its packs are already cached. Nobody holds the whole
// tree: each lead works out its own parts.
//
// Leaves come in pairs, the two halves of the last cut. Both go to one pool, and neighbouring pairs
// to different ones. A busy cluster gains nothing from that cut and pays for each task, so it can
// leave the pairs whole, and still find them cached.
#pragma once

#include <functional>
#include <vector>

#include "grid/rect.h"

namespace patchcensus {

// A subtree: a rectangle of the map, and the numbers of the leaves that it is cut into.
struct Branch {
  Rect rect;
  uint32_t first_leaf = 0;
  uint32_t leaves = 1;

  [[nodiscard]] bool is_leaf() const { return leaves == 1; }
};

// The same for every task of a job.
struct PlanSettings {
  uint32_t pools = 1;
  uint32_t fan_in = 40;               // The most parts that one lead has.
  uint32_t grain_side = 0;            // Cuts fall on multiples of this; zero for whole packs.
  std::vector<uint32_t> empty_pools;  // Those known to have no workers, ascending.
  bool whole_pairs = false;           // Each pair is one leaf.
};

// What the plan needs to know of the work.
struct Territory {
  Rect map;
  Rect bounds;  // The part of the map that the job covers.
  Shape grain;

  // Of a rectangle within one cell of the grain. A pack of typical land is about 1.
  std::function<double(const Rect&)> cost_of;

  // Whether fetching a leaf takes far longer than running it from a cache.
  bool needs_cache = false;

  // Whether a leaf is of use only in its own pool, however long it must wait for it.
  bool stays_home = false;
};

struct Part {
  Branch branch;
  double cost = 0;

  // To put the parts together, push each on a stack and then merge the top two this many times.
  uint32_t merges_after = 0;
};

[[nodiscard]] Branch plan_root(const Territory& territory, const PlanSettings& settings);

// The parts of `branch` that the job covers. A leaf is its own only part.
[[nodiscard]] std::vector<Part> plan_parts(const Branch& branch, const Territory& territory,
                                           const PlanSettings& settings);

// A leaf's own pool, or if that is empty, always the same one of the others.
[[nodiscard]] uint32_t pool_for(const Branch& leaf, const PlanSettings& settings);

// All the pairs of the whole map that go to one pool.
[[nodiscard]] std::vector<Rect> pairs_of_pool(uint32_t pool, const Territory& territory,
                                              const PlanSettings& settings);

}  // namespace patchcensus
