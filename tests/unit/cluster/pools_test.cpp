#include "cluster/pools.h"

#include <gmock/gmock.h>

#include "cluster/keepers.h"

namespace patchcensus {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;

// Workers that do as they are told. Each one's name and address are its number.
class Fleet : public testing::Test {
 protected:
  void start(uint32_t first, uint32_t end) {
    for (uint32_t number = first; number < end; ++number) workers[number] = {};
  }
  void kill(uint32_t first, uint32_t end) {
    workers.erase(workers.lower_bound(first), workers.lower_bound(end));
  }

  // Returns how many seats had to load shards that they did not have.
  size_t settle(bool has_heard_everyone = true) {
    pools.keep_only([&](const std::string& name) { return workers.contains(std::stoul(name)); });
    for (const auto& [number, share] : workers) {
      const std::string name = std::to_string(number);
      pools.hear({.name = name, .address = name, .number = number, .share = share, .cores = cores});
    }
    size_t loads = 0;
    while (true) {
      const auto moves = pools.rebalance(has_heard_everyone);
      if (moves.empty()) return loads;
      for (const auto& [address, from, to] : moves) {
        workers[std::stoul(address)] = to;
        for (size_t seat = 0; seat < from.seats.size(); ++seat)
          loads += to.pools < from.pools || to.seats[seat] % from.pools != from.seats[seat] ? 1 : 0;
      }
    }
  }

  [[nodiscard]] std::vector<int> sizes() const {
    std::vector<int> sizes(pools.count());
    for (const auto& [number, share] : workers) {
      for (const uint32_t pool : share.own_pools()) ++sizes.at(pool);
    }
    return sizes;
  }

  uint32_t cores = 1;
  Pools pools{0};
  std::map<uint32_t, PoolShare> workers;
};

TEST_F(Fleet, TheNumberOfPoolsFollowsTheWorkers) {
  for (const auto& [count, expected] : {std::pair{1, 1}, {5, 1}, {6, 2}, {64, 16}, {800, 64}}) {
    start(static_cast<uint32_t>(workers.size()), count);
    settle();
    EXPECT_EQ(pools.count(), expected);
    EXPECT_THAT(sizes(), Each(AllOf(Ge(count / expected), Le(count / expected + 1))));
  }
  kill(20, 800);
  settle();
  EXPECT_EQ(pools.count(), 8);
  EXPECT_THAT(sizes(), Each(AllOf(Ge(2), Le(3))));
}

TEST_F(Fleet, WorkersNumberedByMachineShareNoPoolWithTheirNeighbours) {
  start(0, 64);
  settle();
  for (const auto& [number, share] : workers) EXPECT_EQ(share.seats[0], number % 16);
}

TEST_F(Fleet, EachPoolIsOnThreeMachinesThatSeldomShareAnother) {
  cores = 4;
  start(0, 100);
  settle();
  EXPECT_EQ(pools.count(), 64);
  EXPECT_THAT(sizes(), Each(Ge(3)));
  std::set<std::set<uint32_t>> pairs;
  for (const auto& [number, share] : workers) pairs.insert(share.own_pools());
  EXPECT_GE(pairs.size(), 95);
}

TEST_F(Fleet, MachinesThatComeOneByOneNeverSitTwiceInOnePool) {
  cores = 8;
  for (uint32_t number = 0; number < 100; ++number) {
    start(number, number + 1);
    settle();
  }
  EXPECT_THAT(sizes(), Each(AllOf(Ge(6), Le(7))));
  for (const auto& [number, share] : workers) EXPECT_EQ(share.own_pools().size(), 4) << number;
}

TEST_F(Fleet, AfterARestartOfEverythingMachinesGetTheirPoolsBackInAnyOrder) {
  cores = 8;
  start(0, 100);
  settle();
  const auto before = std::exchange(workers, {});
  pools = Pools(0);
  for (uint32_t turn = 0; turn < 100; ++turn) {
    start(turn * 37 % 100, turn * 37 % 100 + 1);
    settle(/*has_heard_everyone=*/false);
  }
  settle();
  EXPECT_EQ(workers, before);
}

TEST_F(Fleet, WorkersKeepEquallyManyFirstCopiesAndThoseWhoSurviveHalfKeepTheirs) {
  const auto keepers = [&] {
    std::vector<uint32_t> found;
    const LivePools live = pools.live([](const std::string& /*name*/) { return true; });
    for (uint32_t shard = 1001; found.size() < 64; ++shard) {
      const auto rank = [&](uint32_t member) {
        return keepers_rank(live.workers[member].name, seats_for(cores), pools.count(), shard);
      };
      const uint32_t keeper = std::ranges::min(live.members_of(shard % pools.count()), {}, rank);
      found.push_back(std::stoul(live.workers[keeper].name));
    }
    return found;
  };
  for (const uint32_t each : {1, 4, 8, 16}) {
    cores = each;
    pools = Pools(0);
    start(0, 8);
    settle();
    const auto before = keepers();
    for (uint32_t worker = 0; worker < 8; ++worker)
      EXPECT_EQ(std::ranges::count(before, worker), 8) << cores;
    kill(4, 8);
    EXPECT_EQ(settle(), 0);
    for (size_t shard = 0; const uint32_t keeper : keepers()) {
      const uint32_t earlier = before[shard++];
      EXPECT_TRUE(earlier >= 4 || keeper == earlier) << cores;
    }
  }
}

// The shards of a country with a belt of cities, in tenths of a GB.
TEST_F(Fleet, TheBytesOfASeriesAreEvenedOut) {
  const std::array bytes{0,  0,  0,   2,  0,  25, 1,  24, 0,  24, 1,  32, 37, 28, 21, 24,
                         1,  0,  43,  31, 0,  4,  0,  0,  24, 44, 29, 26, 27, 0,  31, 8,
                         1,  37, 0,   40, 42, 49, 28, 55, 0,  5,  0,  0,  30, 80, 0,  4,
                         26, 28, 119, 48, 32, 30, 6,  1,  71, 98, 8,  1,  6,  0,  0,  0};
  cores = 8;
  start(0, 8);
  settle();
  for (uint32_t offset = 0; offset < 16; ++offset) {
    std::vector<Part> shards;
    for (uint32_t i = 0; i < bytes.size(); ++i) {
      const uint32_t turn = (i ^ i >> 1 ^ i >> 3) + offset;
      shards.push_back({.cost = 1.0 * bytes[i], .pool = turn % 8, .shard = turn});
    }
    std::vector<Partner> members = pools.partners_of("", workers[0]);
    const auto keepers = choose_keepers(shards, members, 8);
    std::ranges::reverse(members);
    EXPECT_EQ(choose_keepers(shards, members, 8), keepers);
    std::vector<double> loads(8);
    for (const Part& shard : shards) loads[std::stoul(keepers.at(shard.shard))] += shard.cost;
    EXPECT_THAT(loads, Each(Le(185)));  // The mean is 166.

    std::erase_if(members, [](const Partner& each) { return each.name >= "4"; });
    const auto survivors = choose_keepers(shards, members, 8);
    double moved = 0;
    for (const Part& shard : shards) {
      const std::string& keeper = keepers.at(shard.shard);
      moved += keeper < "4" && keeper != survivors.at(shard.shard) ? shard.cost : 0;
    }
    EXPECT_LE(moved, 70);  // A tenth of what they hold.
  }
}

TEST_F(Fleet, OneLargeMachineFillsEveryPool) {
  cores = 32;
  start(0, 1);
  settle();
  EXPECT_THAT(sizes(), testing::ElementsAre(1, 1, 1, 1));
}

TEST_F(Fleet, GrowingMakesNoOldWorkerLoadAnything) {
  start(0, 32);
  settle();
  start(32, 128);
  EXPECT_EQ(settle(), 0);
}

TEST_F(Fleet, AMachineThatRestartsGetsItsOwnPoolsBackAndNobodyMoves) {
  start(0, 64);
  settle();
  const auto before = workers;
  kill(8, 16);
  EXPECT_EQ(settle(), 0);
  start(8, 16);
  settle();
  EXPECT_EQ(workers, before);
}

TEST_F(Fleet, APoolThatHasLostAllItsWorkersIsRefilled) {
  start(0, 64);
  settle();
  for (const uint32_t number : {3, 19, 35, 51}) kill(number, number + 1);
  EXPECT_EQ(settle(), 3);
  EXPECT_THAT(pools.empty_pools(), testing::IsEmpty());
}

TEST_F(Fleet, ARestartedControlNodeChangesNothingWhileItHasHeardOnlyAFew) {
  start(0, 64);
  settle();
  kill(5, 64);
  const auto before = workers;
  pools = Pools(0);
  settle(/*has_heard_everyone=*/false);
  EXPECT_EQ(pools.count(), 16);
  EXPECT_EQ(workers, before);
}

}  // namespace
}  // namespace patchcensus
