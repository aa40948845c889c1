#include "engine/lag.h"

#include <gtest/gtest.h>

#include "engine/silence.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class Lag : public testing::Test {
 protected:
  void echo_after(Duration time) {
    meter.on_ping(now, now);
    meter.on_echo(now += time);
    now += 100ms;
  }

  Instant now;
  LagMeter meter;
};

TEST_F(Lag, RisesQuicklyAndFallsSlowly) {
  for (int ping = 0; ping < 3; ++ping) echo_after(800ms);
  EXPECT_EQ(meter.lag(), 700ms);
  for (int ping = 0; ping < 10; ++ping) echo_after(1ms);
  EXPECT_GT(meter.lag(), 500ms);
  for (int ping = 0; ping < 300; ++ping) echo_after(1ms);
  EXPECT_LT(meter.lag(), 2ms);
}

TEST_F(Lag, OnePauseCountsOnceHoweverManyPingsItHeldUp) {
  for (int ping = 0; ping < 10; ++ping) meter.on_ping(now + ping * 100ms, now + ping * 100ms);
  for (int ping = 0; ping < 10; ++ping) meter.on_echo(now + 1s);
  EXPECT_EQ(meter.lag(), 500ms);
}

TEST_F(Lag, OurOwnWaitForACoreCountsButOurOwnFreezeDoesNot) {
  meter.on_ping(now, now + 2s);
  meter.on_echo(now + 2s + 2ms);
  EXPECT_EQ(meter.lag(), 1ms);
  meter.on_ping(now + 3s, now + 3s + 400ms);
  meter.on_echo(now + 3s + 401ms);
  EXPECT_EQ(meter.lag(), 201ms);
}

TEST(SilenceJudge, AServerThatHasBeenSlowIsGivenLonger) {
  const auto ticks_until_down = [](int lag_ticks) {
    SilenceJudge judge;
    int ticks = 1;
    while (!judge.tick(0, false, lag_ticks, 0)) ++ticks;
    return ticks;
  };
  EXPECT_LE(ticks_until_down(0), 24);
  EXPECT_GT(ticks_until_down(4), 32);
}

}  // namespace
}  // namespace patchcensus
