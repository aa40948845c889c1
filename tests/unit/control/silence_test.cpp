#include "control/scheduling/silence.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class SilenceTest : public testing::Test {
 protected:
  SilenceTest() {
    live.pending["job"] = {{.id = "job", .driver = "other"}, 10};
    poll_after(100ms);
  }
  void poll_after(Duration gap) { silence.observe(live, now += gap); }
  Duration silence_of(const std::string& id) { return silence.of(live.pending.at(id).record); }

  LiveRecords live;
  Instant now;
  Silence silence{100ms};
};

TEST_F(SilenceTest, GrowsWhileADriverWritesNothingAndEndsWithAHeartbeat) {
  for (int i = 0; i < 6; ++i) poll_after(100ms);
  EXPECT_EQ(silence_of("job"), 600ms);
  live.heartbeats["other"].revision = 11;
  poll_after(100ms);
  EXPECT_EQ(silence_of("job"), 0ms);
}

TEST_F(SilenceTest, ANewJobIsASignOfLife) {
  poll_after(100ms);
  live.pending["next"] = {{.driver = "other"}, 11};
  poll_after(100ms);
  EXPECT_EQ(silence_of("job"), 0ms);
}

TEST_F(SilenceTest, NewJobsDoNotStandInForHeartbeatsForLong) {
  for (Revision revision = 11; revision <= 50; ++revision) {
    const std::string id = std::to_string(revision);
    live.pending[id] = {{.id = id, .driver = "other"}, revision};
    poll_after(100ms);
  }
  EXPECT_EQ(silence_of("job"), 1s);
  EXPECT_EQ(silence_of("49"), 0ms);
}

TEST_F(SilenceTest, OurOwnLongPauseIsNotHeldAgainstOthers) {
  poll_after(1h);
  EXPECT_EQ(silence_of("job"), 150ms);
}

}  // namespace
}  // namespace patchcensus
