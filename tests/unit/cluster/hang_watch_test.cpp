#include "base/hang_watch.h"

#include <gmock/gmock.h>

#include "base/memory_meter.h"
#include "script.h"

namespace patchcensus {
namespace {

using testing::HasSubstr;

class HangWatchTest : public testing::Test, public Stage {
 protected:
  void on_sent(std::string_view /*address*/, const Message& /*message*/) override {}

  // A step that hangs for 100 s, and holds so much.
  void begin_step(uint64_t held_bytes) {
    std::ignore = run("show thread");
    std::ignore = run("steps-take 100s");
    const auto work = [this, held_bytes] {
      pulse = Pulse::of_this_thread();
      pulse->set_held_bytes(held_bytes);
      return true;
    };
    runtime.steps.offload(
        "ann", work, [](bool /*is_done*/) {}, [this] { ++hangs; }, [this] { ++revivals; });
  }

  Pulse* pulse = nullptr;
  int hangs = 0;
  int revivals = 0;
};

TEST_F(HangWatchTest, AThreadWhoseReadReturnsIsNoLongerLostUntilItHangsAgain) {
  begin_step(0);
  EXPECT_THAT(run("wait 20s"), HasSubstr("thread lost"));
  pulse->on_step();
  EXPECT_THAT(run("wait 1s"), HasSubstr("thread back"));
  EXPECT_THAT(run("wait 20s"), HasSubstr("thread lost"));
  EXPECT_THAT(run("wait 60s"), HasSubstr("thread back"));
  EXPECT_EQ(hangs, 2);
  EXPECT_EQ(revivals, 1);
}

TEST_F(HangWatchTest, OnlyWhatALostThreadHoldsCountsAsLost) {
  const uint64_t before = bytes_of_lost_threads();
  begin_step(1000);
  std::ignore = run("wait 10s");
  EXPECT_EQ(bytes_of_lost_threads(), before);
  std::ignore = run("wait 10s");
  EXPECT_EQ(bytes_of_lost_threads(), before + 1000);
  std::ignore = run("wait 90s");
  EXPECT_EQ(bytes_of_lost_threads(), before);
}

TEST(Pulse, KnowsWhatTheMeterOfItsThreadHolds) {
  Pulse pulse;
  const Pulse::Scope watched(&pulse);
  {
    MemoryMeter meter{.held_bytes = 5 << 20};
    const MeteredMemory metered_memory(meter);
    EXPECT_TRUE(check_memory_limit());
    EXPECT_GE(pulse.held_bytes(), 5 << 20);
  }
  EXPECT_EQ(pulse.held_bytes(), 0);
}

}  // namespace
}  // namespace patchcensus
