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

// Its time passes only when a test says so.
class ManualLoop final : public Loop {
 public:
  [[nodiscard]] Instant now() const override { return now_; }
  void after(Duration delay, std::function<void()> then) override {
    timers_.emplace(now_ + std::max(delay, Duration{}), std::move(then));
  }
  void offload(std::function<void()> /*work*/, std::function<void()> /*then*/) override {}

  void run_for(Duration time) {
    const Instant end = now_ + time;
    while (!timers_.empty() && timers_.begin()->first <= end) {
      const auto timer = timers_.extract(timers_.begin());
      now_ = timer.key();
      timer.mapped()();
    }
    now_ = end;
  }

 private:
  Instant now_{1h};
  std::multimap<Instant, std::function<void()>> timers_;
};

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

// Eve holds all her turns, so whatever else she sends has to wait.
class FullThrottleTest : public testing::Test {
 protected:
  FullThrottleTest() {
    for (int i = 0; i < max_turns; ++i) {
      throttle.post("eve", [this](Throttle::Turn turn) { turns.push_back(std::move(turn)); });
    }
  }

  void post(char name, bool is_gone = false) {
    throttle.post("eve", {.work = [=, this](const Throttle::Turn&) { started += name; },
                          .refuse = [=, this] { refused += name; },
                          .is_gone = [is_gone] { return is_gone; }});
  }

  ManualLoop loop;
  Throttle throttle{loop, max_turns};
  std::vector<Throttle::Turn> turns;
  std::string started;
  std::string refused;
};

TEST_F(FullThrottleTest, ABurstMayWaitForSecondsButAStandingQueueMayNot) {
  post('a');
  loop.run_for(4900ms);
  EXPECT_EQ(refused, "");
  EXPECT_FALSE(throttle.has_no_room_for("eve"));
  loop.run_for(200ms);
  EXPECT_EQ(refused, "a");

  post('b');
  loop.run_for(150ms);
  EXPECT_TRUE(throttle.has_no_room_for("eve"));
  EXPECT_FALSE(throttle.is_overloaded("ann"));
  loop.run_for(100ms);
  EXPECT_EQ(refused, "ab");

  loop.run_for(2s);
  post('c');
  loop.run_for(1s);
  turns.clear();
  loop.run_for(1ms);
  EXPECT_EQ(started, "c");
}

TEST_F(FullThrottleTest, ARequestWhoseClientHasGoneIsNeitherRunNorAnswered) {
  post('a', /*is_gone=*/true);
  post('b');
  loop.run_for(1ms);
  turns.clear();
  loop.run_for(1ms);
  EXPECT_EQ(started + refused, "b");
}

TEST_F(FullThrottleTest, AClientThatTiresOfWaitingShowsAnOverloadButSomeRequestsAreNeverRefused) {
  post('a', /*is_gone=*/true);
  post('b');
  throttle.post("eve", [this](const Throttle::Turn&) { started += 'c'; });
  loop.run_for(300ms);
  EXPECT_EQ(refused, "b");
  loop.run_for(1min);
  turns.clear();
  loop.run_for(1ms);
  EXPECT_EQ(started, "c");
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
