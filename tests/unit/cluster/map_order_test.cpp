#include "cluster/map_order.h"

#include <gtest/gtest.h>
#include <cmath>
#include <random>
#include <set>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

TEST(MapOrder, StandsStillUnderASteadyLoad) {
  MapOrder order;
  std::mt19937 dice(1);
  std::set<std::string> cached;  // It has room for five maps of forty.
  int loads = 0;
  for (Instant now; now < Instant(10min); now += 100ms) {
    const auto map = static_cast<int>(std::pow(41, static_cast<double>(dice() % 1000) / 1000));
    order.use(std::to_string(map), /*is_small=*/false, now);
    std::set<std::string> first;
    for (const RankedMap& each : order.ranked()) {
      if (first.size() < 5) first.insert(each.folder);
    }
    loads += std::exchange(cached, first) != first && now > Instant(2min);
  }
  EXPECT_LT(loads, 5);
  EXPECT_TRUE(cached.contains("1") && cached.contains("2") && cached.contains("3"));
}

TEST(MapOrder, FollowsAnAnalystWhoTurnsToAnotherMap) {
  MapOrder order;
  order.add("next", {});
  for (int task = 0; task < 1000; ++task) order.use("last", /*is_small=*/false, {});
  EXPECT_TRUE(order.use("next", /*is_small=*/false, Instant(30min)));
  EXPECT_EQ(order.ranked().front().folder, "next");
  EXPECT_FALSE(order.ranked().back().is_idle);
  order.use("next", /*is_small=*/false, Instant(2h));
  EXPECT_TRUE(order.ranked().back().is_idle);
}

TEST(MapOrder, SmallTasksHaveAMapLoadedOnlyIfTheyAreMany) {
  MapOrder order;
  order.use("old", /*is_small=*/true, {});
  EXPECT_TRUE(order.ranked().empty());
  for (int task = 0; task < 10; ++task) order.use("old", /*is_small=*/true, {});
  EXPECT_EQ(order.ranked().size(), 1);
}

}  // namespace
}  // namespace patchcensus
