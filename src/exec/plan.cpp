#include "exec/plan.h"

#include <array>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/bytes.h"

namespace patchcensus {
namespace {

// Each answer passes through one lane and one lead, one after another, while the leaves run side by
// side. The sum of the two is least when the leaves number about the root of the work.
constexpr double leaves_per_root_cost = 5;

// Every shard costs each job a task and an answer, so a map has no more shards than the pools can
// use. But a costlier leaf than this would lose too much time when it had to be run again.
constexpr double max_leaf_cost = 128;
// The same for any job, with its weight. That is about half a second.
constexpr double max_leaf_work = 1024;
constexpr int64_t max_shards = 1 << 20;

// With more, a leaf would be smaller than the margins that it reads.
constexpr double max_leaves_per_shard = 32;

// With patch metrics, merging 64 parts of so many cells takes one thread about half a second. The
// seams of 4 parts are a seventh as long.
constexpr uint64_t most_cells_of_one_costly_merge = 2'000'000'000;

Shape grains_in(const Rect& rect, Shape grain) {
  return {divide_up(rect.cols, grain.cols), divide_up(rect.rows, grain.rows)};
}

std::vector<double> grain_costs_of(const Rect& rect, Shape grain,
                                   const std::function<double(const Rect&)>& cost_of) {
  if (!cost_of) return {};
  const Shape count = grains_in(rect, grain);
  std::vector<double> costs;
  costs.reserve(count.cols * count.rows);
  for (int64_t row = rect.row; row < rect.end_row(); row += grain.rows) {
    for (int64_t col = rect.col; col < rect.end_col(); col += grain.cols) {
      costs.push_back(cost_of(intersect({col, row, grain.cols, grain.rows}, rect)));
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

int64_t most_shards_of(const WorkArea& work_area) {
  return std::min(max_shards, divide_up(grain_count(work_area.map, work_area.grain), 2));
}

// Dealt out in plain turns, even shards would give one pool the same corner of every part of the
// map, and every odd row of packs. This shuffle mirrors neighbouring parts, as a Gray code does.
// With half of a map sea, the fullest of 8 pools then has 1.25 times its share, not 1.37.
uint64_t turn_of(uint32_t shard, uint32_t shards, const WorkArea& work_area) {
  if (work_area.even_cost_of_a_cell > 0 && shards >= 16 && std::has_single_bit(shards))
    shard ^= shard >> 1 ^ shard >> 3;
  return uint64_t{shard} + work_area.pool_offset;
}

double nearest_power_of_two(double value) {
  const auto below =
      static_cast<double>(std::bit_floor(static_cast<uint64_t>(std::max(value, 1.0))));
  return value < std::numbers::sqrt2 * below ? below : 2 * below;
}

}  // namespace

uint64_t rank_of(std::string_view worker, uint32_t shard) {
  const std::array<uint64_t, 2> both{checksum(worker), shard};
  return checksum({reinterpret_cast<const char*>(both.data()), sizeof both});
}

bool may_own_a_shard(uint32_t pool, uint32_t pools, const WorkArea& work_area) {
  const uint32_t first_shard = (pool + pools - work_area.pool_offset % pools) % pools;
  return first_shard < most_shards_of(work_area);
}

Plan::Plan(const WorkArea& work_area, const PlanSettings& settings)
    : work_area_(work_area),
      settings_(settings),
      grain_costs_(grain_costs_of(work_area.map, work_area.grain, work_area.cost_of)) {
  const double cost = cost_in(work_area.map);
  const double cost_for_shards =
      is_even() ? work_area.even_cost_of_a_cell * static_cast<double>(work_area.map.cell_count())
                : cost;
  const double worthwhile_shards = leaves_per_root_cost * std::sqrt(cost_for_shards);
  const double worthwhile_leaves = leaves_per_root_cost * std::sqrt(cost);
  const double wanted_leaves = settings.wanted_leaves;

  // A cluster that is set to cut finely is there to test deep trees, and cuts even a tiny map.
  const bool cuts_finely = settings.grain_side > 0;
  // If the pools are not a power of two, each needs many shards for them to come out even.
  const double useful_shards =
      std::has_single_bit(settings.pools)
          ? std::min<double>(worthwhile_shards / 2, std::max(max_automatic_pools, settings.pools))
          : worthwhile_shards;
  const double shards =
      cuts_finely ? std::max(wanted_leaves / 2, cost_for_shards / max_leaf_cost)
                  : nearest_power_of_two(std::max(useful_shards, cost_for_shards / max_leaf_cost));
  shards_ = static_cast<uint32_t>(
      std::clamp(shards, 1.0, static_cast<double>(most_shards_of(work_area))));

  const double quickest = nearest_power_of_two(worthwhile_leaves) * std::sqrt(work_area.weight);
  const double work = cost * work_area.weight;
  double leaves = cuts_finely ? wanted_leaves : std::min(quickest, 4 * wanted_leaves);
  if (settings.is_busy) leaves = std::min(leaves, work / max_leaf_cost);
  leaves = std::max(leaves, work / max_leaf_work);
  leaves_per_shard_ =
      static_cast<uint32_t>(std::clamp(std::round(leaves / shards_), 1.0, max_leaves_per_shard));
  leaves_per_cost_ = leaves / cost;
  numbers_per_shard_ = is_even() || work_area.true_cost_of
                           ? static_cast<uint32_t>(max_leaves_per_shard)
                           : leaves_per_shard_;
}

double Plan::cost_in(const Rect& rect) const {
  const auto costs = slice_costs(rect, /*columns=*/false, /*by_area=*/grain_costs_.empty());
  return sum_of(costs, costs.size());
}

// The cost of each column of grains, or of each row.
std::vector<double> Plan::slice_costs(const Rect& rect, bool columns, bool by_area) const {
  const auto& [map, grain] = std::tie(work_area_.map, work_area_.grain);
  const Shape count = grains_in(rect, grain);
  const int64_t across = grains_in(map, grain).cols;
  const int64_t first =
      (rect.row - map.row) / grain.rows * across + (rect.col - map.col) / grain.cols;
  std::vector<double> costs(columns ? count.cols : count.rows);
  if (by_area) {
    const int64_t cells = columns ? grain.cols * rect.rows : grain.rows * rect.cols;
    for (int64_t left = rect.cols * rect.rows; double& cost : costs) {
      cost = work_area_.even_cost_of_a_cell * static_cast<double>(std::min(left, cells));
      left -= cells;
    }
    return costs;
  }
  for (int64_t y = 0; y < count.rows; ++y) {
    for (int64_t x = 0; x < count.cols; ++x)
      costs[columns ? x : y] += grain_costs_[first + y * across + x];
  }
  return costs;
}

// Requires: `branch` has at least two leaves, and no more leaves than grains.
std::pair<Part, Part> Plan::cut_between(bool columns, const Branch& branch, bool by_area) const {
  const Rect& rect = branch.rect;
  const auto costs = slice_costs(rect, columns, by_area);
  const double total = sum_of(costs, costs.size());
  const int64_t leaves = branch.leaves;
  const int64_t half = leaves / 2;
  const size_t slices =
      slices_for(costs, total * static_cast<double>(half) / static_cast<double>(leaves));

  Rect first = rect;
  Rect second = rect;
  const int64_t cut =
      static_cast<int64_t>(slices) * (columns ? work_area_.grain.cols : work_area_.grain.rows);
  (columns ? first.cols : first.rows) = cut;
  (columns ? second.col : second.row) += cut;
  (columns ? second.cols : second.rows) -= cut;

  const double first_cost = sum_of(costs, slices);
  const auto first_leaves = static_cast<uint32_t>(std::clamp<int64_t>(
      by_area ? half : std::llround(static_cast<double>(leaves) * first_cost / total),
      std::max<int64_t>(1, leaves - grain_count(second, work_area_.grain)),
      std::min(leaves - 1, grain_count(first, work_area_.grain))));
  return {{{first, branch.first_leaf, first_leaves}, first_cost},
          {{second, branch.first_leaf + first_leaves, branch.leaves - first_leaves},
           total - first_cost}};
}

// Cuts across the longer side, which keeps the rims short. But one row of grains is a large share
// of a small branch. So if that is about square, it is cut whichever way comes out more even.
std::pair<Part, Part> Plan::bisect_leaves(const Branch& branch, bool by_area) const {
  constexpr int64_t small_side = 24;
  const Shape count = grains_in(branch.rect, work_area_.grain);
  const auto [shorter, longer] = std::minmax(count.cols, count.rows);
  const auto usual = cut_between(count.cols > count.rows, branch, by_area);
  if (by_area || longer > small_side || longer > 2 * shorter || shorter == 1) return usual;
  const auto costliest_leaf = [](const std::pair<Part, Part>& halves) {
    return std::max(halves.first.cost / halves.first.branch.leaves,
                    halves.second.cost / halves.second.branch.leaves);
  };
  return std::min(
      usual, cut_between(count.cols <= count.rows, branch, by_area),
      [&](const auto& a, const auto& b) { return costliest_leaf(a) < costliest_leaf(b); });
}

Branch Plan::root() const {
  return counting_leaves({work_area_.map, 0, shards_});
}

// From a branch that counts shards.
Branch Plan::counting_leaves(Branch shards) const {
  return {shards.rect, shards.first_leaf * numbers_per_shard_,
          shards.leaves > 1 ? shards.leaves * numbers_per_shard_ : leaves_of_shard(shards.rect)};
}

// On the planet, three shards in a hundred have cities. Left whole, each took up to a second, while
// nine tenths of the leaves were done in 0.4 s. A shard may have fewer grains than it should have
// leaves.
uint32_t Plan::leaves_of_shard(const Rect& shard) const {
  double leaves = leaves_per_shard_;
  if (is_even()) {
    leaves = std::clamp(std::round(cost_in(shard) * leaves_per_cost_), 1.0, max_leaves_per_shard);
  } else if (work_area_.true_cost_of) {
    const auto costs = grain_costs_of(shard, work_area_.grain, work_area_.true_cost_of);
    leaves = std::clamp(sum_of(costs, costs.size()) / max_leaf_cost, leaves, max_leaves_per_shard);
  }
  return static_cast<uint32_t>(
      std::min(static_cast<int64_t>(leaves), grain_count(shard, work_area_.grain)));
}

// The cuts between shards fall in the same places, however many leaves each will have.
std::pair<Part, Part> Plan::bisect(const Branch& branch) const {
  const uint32_t each = numbers_per_shard_;
  if (branch.leaves <= each) {
    if (!work_area_.true_cost_of) return bisect_leaves(branch);
    const WorkArea within{branch.rect, branch.rect, work_area_.grain, work_area_.true_cost_of};
    return Plan(within, settings_).bisect_leaves(branch);
  }
  auto halves =
      bisect_leaves({branch.rect, branch.first_leaf / each, branch.leaves / each}, is_even());
  for (Part* half : {&halves.first, &halves.second}) half->branch = counting_leaves(half->branch);
  return halves;
}

// Replaces parts[at] with those of its halves that the job covers.
void Plan::split(std::vector<Part>& parts, size_t at) const {
  auto [first, second] = bisect(parts[at].branch);
  const auto covered = [&](const Part& part) {
    return !intersect(part.branch.rect, work_area_.bounds).empty();
  };
  for (Part* half : {&first, &second}) {
    Branch& branch = half->branch;
    half->is_idle = work_area_.has_work_in && !work_area_.has_work_in(branch.rect);
    if (half->is_idle || (work_area_.is_sparse && branch.leaves <= numbers_per_shard_))
      branch.leaves = 1;
  }
  const bool both = covered(first) && covered(second);
  Part last = covered(second) ? second : first;
  last.merges_after = parts[at].merges_after + (both ? 1 : 0);
  parts[at] = last;
  if (both) parts.insert(parts.begin() + static_cast<std::ptrdiff_t>(at), first);
}

Part Plan::leaf_for(const Rect& place) const {
  const Rect centre{place.col + place.cols / 2, place.row + place.rows / 2, 1, 1};
  Branch shard{work_area_.map, 0, shards_};
  while (!shard.is_leaf()) {
    const auto [first, second] = bisect_leaves(shard, is_even());
    shard = first.branch.rect.contains(centre) ? first.branch : second.branch;
  }
  Part leaf{{place, shard.first_leaf * numbers_per_shard_}};
  give_home(leaf);
  return leaf;
}

std::vector<Part> Plan::parts_of(const Branch& branch) const {
  if (work_area_.is_one_leaf) return {leaf_for(work_area_.bounds)};
  // The leaves that the job covers, roughly. Parts that fit one lead are not cut further, unless
  // all their leaves fit this one: a lead with two parts would only add a hop.
  const auto leaves_of = [&](const Part& part) {
    const Rect& rect = part.branch.rect;
    if (part.branch.is_leaf()) return 0.0;
    // A costly shard counts as a usual one, so it gets a lead of its own if this one has no room.
    const uint32_t each = work_area_.is_sparse ? 1 : leaves_per_shard_;
    const uint32_t leaves = part.branch.leaves > numbers_per_shard_
                                ? part.branch.leaves / numbers_per_shard_ * each
                                : std::min(part.branch.leaves, each);
    return leaves * static_cast<double>(intersect(rect, work_area_.bounds).cell_count()) /
           static_cast<double>(rect.cell_count());
  };
  std::vector<Part> parts{{branch}};
  const double enough =
      leaves_of(parts[0]) <= settings_.fan_in
          ? 0
          : std::min<double>(settings_.fan_in, 1.5 * std::sqrt(leaves_of(parts[0])));
  const bool shares_merges =
      work_area_.has_costly_merges &&
      intersect(branch.rect, work_area_.bounds).cell_count() > most_cells_of_one_costly_merge;
  while (parts.size() < (shares_merges ? std::min(settings_.fan_in, 4U) : settings_.fan_in)) {
    const auto largest = std::ranges::max_element(parts, {}, leaves_of);
    if (leaves_of(*largest) <= enough) break;
    split(parts, largest - parts.begin());
  }
  if (branch.is_leaf() && work_area_.has_work_in)
    parts[0].is_idle = !work_area_.has_work_in(branch.rect);
  for (Part& part : parts) {
    give_home(part);
    if (is_even()) part.cost = cost_in(part.branch.rect);
  }
  return parts;
}

uint32_t Plan::owner_of(uint32_t shard) const {
  return turn_of(shard, shards_, work_area_) % settings_.pools;
}

void Plan::give_home(Part& part) const {
  const uint32_t shard = part.branch.first_leaf / numbers_per_shard_;
  part.pool = pool_for(shard);
  part.shard = turn_of(shard, shards_, work_area_);
}

uint32_t Plan::pool_for(uint32_t shard) const {
  const std::vector<uint32_t>& empty = settings_.empty_pools;
  uint32_t pool = owner_of(shard);
  if (empty.size() >= settings_.pools || !std::ranges::binary_search(empty, pool)) return pool;
  pool = static_cast<uint32_t>(shard % (settings_.pools - empty.size()));
  for (const uint32_t skipped : empty) pool += skipped <= pool ? 1 : 0;
  return pool;
}

std::vector<Rect> Plan::shards_of(uint32_t pool) const {
  std::vector<Rect> shards;
  for (std::vector<Branch> stack{{work_area_.map, 0, shards_}}; !stack.empty();) {
    const Branch branch = stack.back();
    stack.pop_back();
    const uint32_t to_ours =
        (pool + settings_.pools - owner_of(branch.first_leaf)) % settings_.pools;
    if (to_ours >= branch.leaves && (branch.is_leaf() || !is_even())) continue;
    if (branch.is_leaf()) {
      shards.push_back(branch.rect);
      continue;
    }
    const auto [first, second] = bisect_leaves(branch, is_even());
    stack.push_back(second.branch);
    stack.push_back(first.branch);
  }
  return shards;
}

}  // namespace patchcensus
