#include "cluster/plan.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <map>

namespace patchcensus {
namespace {

// Walks the tree as leads would, checking that each one's parts merge into its region.
void find_leaves(const Branch& branch, const Territory& territory, const PlanSettings& settings,
                 std::vector<Part>& leaves) {
  const auto parts = plan_parts(branch, territory, settings);
  RC_ASSERT(parts.size() <= settings.fan_in);
  std::vector<Rect> stack;
  for (const Part& part : parts) {
    stack.push_back(intersect(part.branch.rect, territory.bounds));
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
      find_leaves(part.branch, territory, settings, leaves);
    }
  }
  RC_ASSERT(stack == std::vector{intersect(branch.rect, territory.bounds)});
}

double city_in_a_desert(const Rect& rect) {
  return rect.col < 200 && rect.row < 200 ? 5 : 0.1;
}

RC_GTEST_PROP(Plan, LeavesCoverAnyWindowOnceAndKeepTheirPools, ()) {
  const auto up_to = [](int64_t most) { return *rc::gen::inRange<int64_t>(1, most + 1); };
  const Rect map{0, 0, up_to(900), up_to(900)};
  const Rect window =
      intersect({up_to(map.cols) - 1, up_to(map.rows) - 1, up_to(900), up_to(900)}, map);
  const Territory territory{map, *rc::gen::element(map, window), {20, 20}, city_in_a_desert};
  const PlanSettings settings{static_cast<uint32_t>(up_to(60)),
                              static_cast<uint32_t>(1 + up_to(40)),
                              0,
                              {},
                              *rc::gen::arbitrary<bool>()};
  std::vector<Part> leaves;
  find_leaves(plan_root(territory, settings), territory, settings, leaves);

  const Branch& leaf = (*rc::gen::elementOf(leaves)).branch;
  const auto of_pool = pairs_of_pool(pool_for(leaf, settings), territory, settings);
  RC_ASSERT(std::ranges::count_if(of_pool,
                                  [&](const Rect& pair) { return pair.contains(leaf.rect); }) == 1);

  // A pair that is too large would contain its leaf as well.
  uint64_t cells = 0;
  for (uint32_t pool = 0; pool < settings.pools; ++pool) {
    for (const Rect& pair : pairs_of_pool(pool, territory, settings)) {
      cells += intersect(pair, territory.bounds).cell_count();
    }
  }
  RC_ASSERT(cells == static_cast<uint64_t>(territory.bounds.cell_count()));
}

TEST(Plan, OnlyTheLeavesOfEmptyPoolsMoveAndTheySpreadOut) {
  const PlanSettings settings{.pools = 5, .empty_pools = {0, 2}, .whole_pairs = true};
  std::map<uint32_t, int> leaves;
  for (uint32_t leaf = 0; leaf < 30; ++leaf) {
    const uint32_t pool = pool_for({.first_leaf = leaf}, settings);
    EXPECT_TRUE(pool == leaf % 5 || leaf % 5 == 0 || leaf % 5 == 2);
    ++leaves[pool];
  }
  EXPECT_EQ(leaves, (std::map<uint32_t, int>{{1, 10}, {3, 10}, {4, 10}}));
}

TEST(Plan, AlsoWhenPairsAreSplitOnlyTheLeavesOfEmptyPoolsMoveAndTheySpreadOut) {
  const PlanSettings settings{.pools = 5, .empty_pools = {0, 2}};
  std::map<uint32_t, int> leaves;
  for (uint32_t leaf = 0; leaf < 60; ++leaf) {
    const uint32_t home = pool_for({.first_leaf = leaf}, {.pools = 5});
    const uint32_t pool = pool_for({.first_leaf = leaf}, settings);
    EXPECT_TRUE(pool == home || home == 0 || home == 2);
    ++leaves[pool];
  }
  EXPECT_EQ(leaves, (std::map<uint32_t, int>{{1, 20}, {3, 20}, {4, 20}}));
}

TEST(Plan, PoolsGetEqualWorkThoughCitiesCostFiftyTimesMore) {
  const Territory territory{{0, 0, 1000, 1000}, {0, 0, 1000, 1000}, {5, 5}, city_in_a_desert};
  const PlanSettings settings{.pools = 20};
  std::vector<double> costs(settings.pools);
  for (uint32_t pool = 0; pool < settings.pools; ++pool) {
    for (const Rect& leaf : pairs_of_pool(pool, territory, settings)) {
      for (int64_t row = leaf.row; row < leaf.end_row(); row += 5) {
        for (int64_t col = leaf.col; col < leaf.end_col(); col += 5) {
          costs[pool] += city_in_a_desert({col, row, 5, 5});
        }
      }
    }
  }
  EXPECT_LT(std::ranges::max(costs), 1.15 * std::ranges::min(costs));
}

}  // namespace
}  // namespace patchcensus
