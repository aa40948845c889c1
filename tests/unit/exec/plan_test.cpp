#include "exec/plan.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <map>

namespace patchcensus {
namespace {

// Walks the tree as leads would, checking that each one's parts merge into its region.
void find_leaves(const Branch& branch, const WorkArea& work_area, const PlanSettings& settings,
                 std::vector<Part>& leaves) {
  const auto parts = Plan(work_area, settings).parts_of(branch);
  RC_ASSERT(parts.size() <= settings.fan_in);
  std::vector<Rect> stack;
  for (const Part& part : parts) {
    stack.push_back(intersect(part.branch.rect, work_area.bounds));
    RC_ASSERT(!stack.back().empty());
    for (uint32_t left = part.merges_after; left > 0; --left) {
      const Rect b = stack.back();
      stack.pop_back();
      Rect& a = stack.back();
      RC_ASSERT((a.end_col() == b.col && a.row == b.row && a.rows == b.rows) ||
                (a.end_row() == b.row && a.col == b.col && a.cols == b.cols));
      a = {a.col, a.row, b.end_col() - a.col, b.end_row() - a.row};
    }
    if (part.branch.is_leaf()) {
      leaves.push_back(part);
    } else {
      RC_ASSERT(part.branch.leaves < branch.leaves);
      find_leaves(part.branch, work_area, settings, leaves);
    }
  }
  RC_ASSERT(stack == std::vector{intersect(branch.rect, work_area.bounds)});
}

double city_in_a_desert(const Rect& rect) {
  return rect.col < 200 && rect.row < 200 ? 5 : 0.1;
}

std::vector<Part> leaves_of(const WorkArea& work_area, const PlanSettings& settings) {
  std::vector<Part> leaves;
  find_leaves(Plan(work_area, settings).root(), work_area, settings, leaves);
  return leaves;
}

RC_GTEST_PROP(Plan, LeavesOfAnyJobCoverItsWindowOnceAndGoToTheOwnersOfTheirShards, ()) {
  const auto up_to = [](int64_t most) { return *rc::gen::inRange<int64_t>(1, most + 1); };
  const Rect map{0, 0, up_to(900), up_to(900)};
  const Rect window =
      intersect({up_to(map.cols) - 1, up_to(map.rows) - 1, up_to(900), up_to(900)}, map);
  const WorkArea whole{map, map, {20, 20}, city_in_a_desert, 1, static_cast<uint32_t>(up_to(99))};
  const PlanSettings idle{.pools = static_cast<uint32_t>(up_to(60))};
  const Plan owners(whole, idle);

  WorkArea job = whole;
  job.bounds = *rc::gen::element(map, window);
  if (*rc::gen::arbitrary<bool>())
    job.true_cost_of = [](const Rect& rect) { return 50 * city_in_a_desert(rect); };
  job.weight = static_cast<double>(up_to(100));
  const PlanSettings settings{.pools = idle.pools,
                              .fan_in = static_cast<uint32_t>(1 + up_to(40)),
                              .wanted_leaves = static_cast<uint32_t>(up_to(500)),
                              .is_busy = *rc::gen::arbitrary<bool>()};
  const Part leaf = *rc::gen::elementOf(leaves_of(job, settings));
  RC_ASSERT(std::ranges::count_if(owners.shards_of(leaf.pool), [&](const Rect& shard) {
              return shard.contains(leaf.branch.rect);
            }) == 1);

  // A shard that is too large would contain its leaf as well.
  uint64_t cells = 0;
  for (uint32_t pool = 0; pool < idle.pools; ++pool) {
    for (const Rect& shard : owners.shards_of(pool)) {
      cells += shard.cell_count();
      RC_ASSERT(may_own_a_shard(pool, idle.pools, whole));
    }
  }
  RC_ASSERT(cells == map.cell_count());
}

const WorkArea country{{0, 0, 1000, 1000}, {0, 0, 1000, 1000}, {5, 5}, city_in_a_desert};

RC_GTEST_PROP(Plan, OnlyAShardThatIsCostlierThanWasGuessedGetsMoreLeaves, ()) {
  WorkArea world{{0, 0, 512, 512}, {0, 0, 512, 512}, {4, 4}, [](const Rect&) { return 2; }};
  const PlanSettings settings{.pools = 64, .is_busy = true};
  RC_ASSERT(leaves_of(world, settings).size() == 256U);
  world.true_cost_of = [](const Rect& rect) { return rect.col < 32 && rect.row < 32 ? 16 : 1; };
  RC_ASSERT(leaves_of(world, settings).size() == 255U + 8);
}

RC_GTEST_PROP(Plan, OnlyTheLeavesOfEmptyPoolsMoveAndTheySpreadOut, ()) {
  const auto usual = leaves_of(country, {.pools = 4});
  const auto moved = leaves_of(country, {.pools = 4, .empty_pools = {0}});
  std::map<uint32_t, size_t> leaves;
  for (size_t i = 0; i < usual.size(); ++i) {
    RC_ASSERT(moved[i].pool == usual[i].pool || usual[i].pool == 0);
    ++leaves[moved[i].pool];
  }
  RC_ASSERT(leaves.size() == 3 && !leaves.contains(0));
  for (const auto& [pool, count] : leaves) RC_ASSERT(count <= usual.size() / 3 + 1);
}

RC_GTEST_PROP(Plan, CostlyMergesOfAContinentAreSharedByMoreLeadsAboveTheSameLeaves, ()) {
  const Rect map{0, 0, 400'000, 300'000};
  WorkArea job{map, map, {16'384, 16'384}, [](const Rect&) { return 16; }};
  const PlanSettings settings{.pools = *rc::gen::inRange<uint32_t>(8, 65)};
  const size_t leaves = leaves_of(job, settings).size();
  job.has_costly_merges = true;
  const Plan plan(job, settings);
  RC_ASSERT(plan.parts_of(plan.root()).size() == 4U);
  RC_ASSERT(leaves_of(job, settings).size() == leaves);
}

TEST(Plan, WhenThePoolsDoubleEachKeepsHalfOfItsShards) {
  const PlanSettings few{.pools = 8};
  const PlanSettings many{.pools = 16};
  const std::vector<Rect> before = Plan(country, few).shards_of(3);
  for (const uint32_t pool : {3, 11}) {
    const std::vector<Rect> after = Plan(country, many).shards_of(pool);
    EXPECT_EQ(2 * after.size(), before.size());
    for (const Rect& shard : after) EXPECT_EQ(std::ranges::count(before, shard), 1);
  }
}

TEST(Plan, OnABusyClusterACheapJobIsOneTaskForEachPoolButACostlyOneIsStillCut) {
  const Rect map{0, 0, 100, 72};
  WorkArea continent{map, map, {1, 1}, [](const Rect& /*pack*/) { return 1; }};
  const PlanSettings idle{.pools = 64, .wanted_leaves = 1024};
  const PlanSettings busy{.pools = 64, .wanted_leaves = 1024, .is_busy = true};
  EXPECT_EQ(leaves_of(continent, idle).size(), 512);
  EXPECT_EQ(leaves_of(continent, busy).size(), 64);
  const Plan plan(continent, busy);
  EXPECT_EQ(plan.parts_of(plan.root()).size(), 64);
  continent.weight = 10;
  EXPECT_EQ(leaves_of(continent, busy).size(), 9 * 64);
}

TEST(Plan, PoolsGetEqualWorkThoughCitiesCostFiftyTimesMore) {
  const PlanSettings settings{.pools = 20};
  std::vector<double> costs(settings.pools);
  for (uint32_t pool = 0; pool < settings.pools; ++pool) {
    for (const Rect& shard : Plan(country, settings).shards_of(pool)) {
      for (const Rect& grain : tiles_of(shard, country.grain))
        costs[pool] += city_in_a_desert(grain);
    }
  }
  EXPECT_LT(std::ranges::max(costs), 1.15 * std::ranges::min(costs));
}

}  // namespace
}  // namespace patchcensus
