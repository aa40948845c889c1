#include "cluster/plan.h"

#include <cmath>
#include <numeric>

namespace patchcensus {
namespace {

// Two leaves for each of a pool's four workers: enough to even out, and few enough to be cheap.
constexpr double leaves_per_pool = 8;

// Each answer passes through one lane and one lead, one after another, while the leaves run side by
// side. The sum of the two is least when the leaves number about the root of the work.
constexpr double leaves_per_root_cost = 5;

// A larger leaf would lose too much time when it had to be run again.
constexpr double max_leaf_cost = 16;

Shape grains_in(const Rect& rect, Shape grain) {
  return {divide_up(rect.cols, grain.cols), divide_up(rect.rows, grain.rows)};
}

// The cost of each column of grains, or of each row.
std::vector<double> slice_costs(const Rect& rect, bool columns, const Territory& territory) {
  const Shape grain = territory.grain;
  const Shape count = grains_in(rect, grain);
  std::vector<double> costs(columns ? count.cols : count.rows);
  for (int64_t y = 0; y < count.rows; ++y) {
    for (int64_t x = 0; x < count.cols; ++x) {
      const Rect cell{rect.col + x * grain.cols, rect.row + y * grain.rows, grain.cols, grain.rows};
      costs[columns ? x : y] += territory.cost_of(intersect(cell, rect));
    }
  }
  return costs;
}

double sum_of(const std::vector<double>& costs, size_t count) {
  return std::accumulate(costs.begin(), costs.begin() + static_cast<std::ptrdiff_t>(count), 0.0);
}

// How many slices come closest to `goal`, leaving at least one on each side.
size_t slices_for(const std::vector<double>& costs, double goal) {
  size_t taken = 1;
  for (double sum = costs[0]; taken + 1 < costs.size() && sum + costs[taken] / 2 < goal; ++taken) {
    sum += costs[taken];
  }
  return taken;
}

int64_t grain_count(const Rect& rect, Shape grain) {
  const Shape count = grains_in(rect, grain);
  return count.cols * count.rows;
}

// Requires: `branch` has at least two leaves, and no more leaves than grains.
std::pair<Part, Part> bisect_leaves(const Branch& branch, const Territory& territory) {
  const Rect& rect = branch.rect;
  const Shape count = grains_in(rect, territory.grain);
  const bool columns = count.cols > count.rows;
  const auto costs = slice_costs(rect, columns, territory);
  const double total = sum_of(costs, costs.size());
  const int64_t leaves = branch.leaves;
  const int64_t half = leaves / 2;
  const size_t slices =
      slices_for(costs, total * static_cast<double>(half) / static_cast<double>(leaves));

  Rect first = rect;
  Rect second = rect;
  const int64_t cut =
      static_cast<int64_t>(slices) * (columns ? territory.grain.cols : territory.grain.rows);
  (columns ? first.cols : first.rows) = cut;
  (columns ? second.col : second.row) += cut;
  (columns ? second.cols : second.rows) -= cut;

  const double first_cost = sum_of(costs, slices);
  const auto first_leaves = static_cast<uint32_t>(
      std::clamp<int64_t>(std::llround(static_cast<double>(leaves) * first_cost / total),
                          std::max<int64_t>(1, leaves - grain_count(second, territory.grain)),
                          std::min(leaves - 1, grain_count(first, territory.grain))));
  return {{{first, branch.first_leaf, first_leaves}, first_cost},
          {{second, branch.first_leaf + first_leaves, branch.leaves - first_leaves},
           total - first_cost}};
}

uint32_t leaves_per_pair(const PlanSettings& settings) {
  return settings.whole_pairs ? 1 : 2;
}

// From a branch that counts pairs. A single grain cannot be halved.
Branch counting_leaves(Branch branch, const Territory& territory, const PlanSettings& settings) {
  branch.first_leaf *= leaves_per_pair(settings);
  if (grain_count(branch.rect, territory.grain) > 1) branch.leaves *= leaves_per_pair(settings);
  return branch;
}

// Cuts between pairs fall in the same places, whether or not the pairs will be halved.
std::pair<Part, Part> bisect(const Branch& branch, const Territory& territory,
                             const PlanSettings& settings) {
  const uint32_t each = leaves_per_pair(settings);
  if (branch.leaves < 2 * each) return bisect_leaves(branch, territory);
  auto halves =
      bisect_leaves({branch.rect, branch.first_leaf / each, branch.leaves / each}, territory);
  for (Part* half : {&halves.first, &halves.second})
    half->branch = counting_leaves(half->branch, territory, settings);
  return halves;
}

// Replaces parts[at] with those of its halves that the job covers.
void split_part(std::vector<Part>& parts, size_t at, const Territory& territory,
                const PlanSettings& settings) {
  auto [first, second] = bisect(parts[at].branch, territory, settings);
  const auto covered = [&](const Part& part) {
    return !intersect(part.branch.rect, territory.bounds).empty();
  };
  const bool both = covered(first) && covered(second);
  Part last = covered(second) ? second : first;
  last.merges_after = parts[at].merges_after + (both ? 1 : 0);
  parts[at] = last;
  if (both) parts.insert(parts.begin() + static_cast<std::ptrdiff_t>(at), first);
}

Branch pairs_of_map(const Territory& territory, const PlanSettings& settings) {
  const auto costs = slice_costs(territory.map, false, territory);
  const double cost = sum_of(costs, costs.size());
  double leaves = leaves_per_pool * settings.pools;
  if (settings.grain_side == 0) leaves = std::min(leaves, leaves_per_root_cost * std::sqrt(cost));
  double pairs = std::clamp(std::max(leaves, cost / max_leaf_cost) / 2, 1.0, double{1 << 23});
  // Under a stream of jobs, a pool with one pair more than the rest would set the pace for all.
  if (const double each = pairs / settings.pools; each > 0.75)
    pairs = std::round(each) * settings.pools;
  const int64_t grains = grain_count(territory.map, territory.grain);
  return {territory.map, 0,
          static_cast<uint32_t>(std::min<int64_t>(std::llround(pairs), divide_up(grains, 2)))};
}

}  // namespace

Branch plan_root(const Territory& territory, const PlanSettings& settings) {
  return counting_leaves(pairs_of_map(territory, settings), territory, settings);
}

std::vector<Part> plan_parts(const Branch& branch, const Territory& territory,
                             const PlanSettings& settings) {
  // The leaves that the job covers, roughly. Parts that fit one lead are not cut further, unless
  // all their leaves fit this one: a lead with two parts would only add a hop.
  const auto leaves_of = [&](const Part& part) {
    const Rect& rect = part.branch.rect;
    if (part.branch.is_leaf()) return 0.0;
    return part.branch.leaves *
           static_cast<double>(intersect(rect, territory.bounds).cell_count()) /
           static_cast<double>(rect.cell_count());
  };
  std::vector<Part> parts{{branch}};
  const double enough =
      leaves_of(parts[0]) <= settings.fan_in
          ? 0
          : std::min<double>(settings.fan_in, 1.5 * std::sqrt(leaves_of(parts[0])));
  while (parts.size() < settings.fan_in) {
    const auto largest = std::ranges::max_element(parts, {}, leaves_of);
    if (leaves_of(*largest) <= enough) break;
    split_part(parts, largest - parts.begin(), territory, settings);
  }
  return parts;
}

uint32_t pool_for(const Branch& leaf, const PlanSettings& settings) {
  const std::vector<uint32_t>& empty = settings.empty_pools;
  const uint32_t pair = leaf.first_leaf / leaves_per_pair(settings);
  uint32_t pool = pair % settings.pools;
  if (empty.size() >= settings.pools || !std::ranges::binary_search(empty, pool)) return pool;
  pool = static_cast<uint32_t>(pair % (settings.pools - empty.size()));
  for (const uint32_t skipped : empty) pool += skipped <= pool ? 1 : 0;
  return pool;
}

std::vector<Rect> pairs_of_pool(uint32_t pool, const Territory& territory,
                                const PlanSettings& settings) {
  std::vector<Rect> leaves;
  for (std::vector<Branch> stack{pairs_of_map(territory, settings)}; !stack.empty();) {
    const Branch branch = stack.back();
    stack.pop_back();
    const uint32_t to_ours =
        (pool + settings.pools - branch.first_leaf % settings.pools) % settings.pools;
    if (to_ours >= branch.leaves) continue;
    if (branch.is_leaf()) {
      leaves.push_back(branch.rect);
      continue;
    }
    const auto [first, second] = bisect_leaves(branch, territory);
    stack.push_back(second.branch);
    stack.push_back(first.branch);
  }
  return leaves;
}

}  // namespace patchcensus
