#include "net/resting.h"

#include <gtest/gtest.h>

#include "net/crowded_cores.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Instant start(1h);

TEST(RestingRule, TwoThreadsNeverMakeAUserBusyAndTwentyDoAtOnce) {
  RestingRule rule;
  EXPECT_FALSE(rule.is_busy(0, start));
  EXPECT_FALSE(rule.is_busy(2, start + 1h));
  EXPECT_TRUE(rule.is_busy(20, start + 1h + 100ms));
  EXPECT_TRUE(rule.is_busy(20, start + 2h));
  EXPECT_FALSE(rule.is_busy(0, start + 2h + 1s));
}

TEST(RestingRule, AUserWithManyJobsIsBusyForASecond) {
  RestingRule rule;
  rule.count_as_busy(start);
  EXPECT_TRUE(rule.is_busy(1, start + 900ms));
  EXPECT_FALSE(rule.is_busy(1, start + 1s));
}

TEST(RestingRule, WorkThatRestsStillGetsItsLeast) {
  RestingRule rule;
  rule.charge(20ms, start);
  EXPECT_FALSE(rule.has_had_its_least(start));
  rule.charge(80ms, start);
  EXPECT_TRUE(rule.has_had_its_least(start + 2s));
  EXPECT_FALSE(rule.has_had_its_least(start + 3s));
  rule.charge(1h, start);
  EXPECT_FALSE(rule.has_had_its_least(start + 10s));
}

TEST(CoreUse, OnlyOtherProcessesMakeCoresCrowded) {
  EXPECT_TRUE((CoreUse{.idle = 0.1, .ours = 0.2}).is_crowded());
  EXPECT_FALSE((CoreUse{.idle = 0, .ours = 0.9}).is_crowded());
  EXPECT_FALSE((CoreUse{.idle = 0.4, .ours = 0.1}).is_crowded());
}

}  // namespace
}  // namespace patchcensus
