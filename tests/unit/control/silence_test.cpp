#include "control/scheduling/silence.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class SilenceTest : public testing::Test {
 protected:
  SilenceTest() {
    live.pending["job"] = {{.driver = "other"}, 10};
    poll_after(100ms);
  }
  void poll_after(Duration gap) { silence.observe(live, now += gap); }

  LiveRecords live;
  Instant now;
  Silence silence{100ms};
};

TEST_F(SilenceTest, GrowsWhileADriverWritesNothingAndEndsWithAHeartbeat) {
  for (int i = 0; i < 6; ++i) poll_after(100ms);
  EXPECT_EQ(silence.of("other"), 600ms);
  live.heartbeats["other"].revision = 11;
  poll_after(100ms);
  EXPECT_EQ(silence.of("other"), 0ms);
}

TEST_F(SilenceTest, ANewJobIsASignOfLife) {
  poll_after(100ms);
  live.pending["next"] = {{.driver = "other"}, 11};
  poll_after(100ms);
  EXPECT_EQ(silence.of("other"), 0ms);
}

TEST_F(SilenceTest, OurOwnLongPauseIsNotHeldAgainstOthers) {
  poll_after(1h);
  EXPECT_EQ(silence.of("other"), 150ms);
}

}  // namespace
}  // namespace patchcensus
