// How users share a node's memory and threads.
#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "api/connection_table.h"
#include "api/quota.h"
#include "api/throttle.h"
#include "net/asio_loop.h"
#include "net/user_pool.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr int max_turns = 3;

TEST(Quota, EachGreedyUserGetsHalfOfWhatIsLeft) {
  Quota quota(1024);
  std::vector<std::shared_ptr<void>> held;
  const auto take_all = [&](const std::string& user) {
    const size_t before = held.size();
    while (auto share = quota.take(user, 1)) held.push_back(std::move(share));
    return held.size() - before;
  };
  EXPECT_EQ(take_all("eve"), 512);
  EXPECT_EQ(take_all("mallory"), 256);
  EXPECT_EQ(take_all("eve"), 0);
  EXPECT_TRUE(quota.take("ann", 128));
  held.clear();
  EXPECT_TRUE(quota.take("eve", quota.most_per_user()));
  EXPECT_FALSE(quota.take("eve", quota.most_per_user() + 1));
  EXPECT_FALSE(quota.take("eve", UINT64_MAX));
}

TEST(UserPool, OneUsersBacklogLeavesThreadsForOthers) {
  std::latch release(1);
  std::latch all_done(100);
  std::promise<void> anns_done;
  UserPool pool({.threads = 3, .threads_per_user = 2});
  for (int i = 0; i < 100; ++i) {
    pool.post("eve", [&] {
      release.wait();
      all_done.count_down();
    });
  }
  pool.post("ann", [&] { anns_done.set_value(); });
  EXPECT_EQ(anns_done.get_future().wait_for(30s), std::future_status::ready);
  release.count_down();
  all_done.wait();
}

TEST(ConnectionTable, UsersTakeTurnsHoweverManyStepsEachHas) {
  AsioLoop loop(1);
  ConnectionTable table(100, [&](std::function<void()> call) { loop.after({}, std::move(call)); });
  const ConnectionTable::Place eves = table.add(nullptr, "eve");
  ConnectionTable::Place anns = table.add(nullptr, "ann");
  table.assign(anns, "ann");
  std::string order;
  for (int i = 0; i < 4; ++i) table.run_in_turn(eves, [&] { order += 'e'; });
  for (int i = 0; i < 2; ++i) table.run_in_turn(anns, [&] { order += 'a'; });
  table.run_in_turn(eves, [&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(order, "eaeaee");
}

TEST(Throttle, AUserWhoHoldsAllTurnsWaitsAlone) {
  AsioLoop loop(1);
  Throttle throttle(loop, max_turns);
  std::vector<Throttle::Turn> eves;
  for (int i = 0; i < max_turns + 1; ++i) {
    throttle.post("eve", [&](Throttle::Turn turn) {
      eves.push_back(std::move(turn));
      if (eves.size() >= max_turns) loop.stop();
    });
  }
  loop.run();
  throttle.post("ann", [&](const Throttle::Turn&) { loop.after(20ms, [&] { loop.stop(); }); });
  loop.run();
  ASSERT_EQ(eves.size(), max_turns);
  eves.front().reset();
  loop.run();
  EXPECT_EQ(eves.size(), max_turns + 1);
}

TEST(Throttle, AUserGetsAFifthOfTheLoopsTime) {
  AsioLoop loop(1);
  Throttle throttle(loop, max_turns);
  const auto compute_for_10ms = [](const Throttle::Turn&) {
    for (const std::clock_t start = std::clock(); std::clock() - start < CLOCKS_PER_SEC / 100;) {
    }
  };
  const Instant began = loop.now();
  throttle.charge("eve", 500ms);  // A burst, which spends what she had saved up.
  for (int i = 0; i < 6; ++i) throttle.post("eve", compute_for_10ms);
  throttle.post("eve", [&](const Throttle::Turn&) { loop.stop(); });
  loop.run();
  EXPECT_GT(loop.now() - began, 290ms);
}

}  // namespace
}  // namespace patchcensus
