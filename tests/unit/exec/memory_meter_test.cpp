#include "base/memory_meter.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

constexpr int64_t mib = 1 << 20;

class SharedLimit : public testing::Test {
 protected:
  void SetUp() override { limit_memory_of_all_tasks(500 * mib); }
  void TearDown() override { limit_memory_of_all_tasks(UINT64_MAX); }
};

TEST_F(SharedLimit, SmallTasksAndOneLargeOneGoOnAndTheOthersMakeRoom) {
  MemoryMeter first{.limit_bytes = 400 * mib, .held_bytes = 200 * mib};
  MemoryMeter second{.limit_bytes = 400 * mib, .held_bytes = 280 * mib};
  MemoryMeter small{.limit_bytes = 400 * mib, .held_bytes = 50 * mib};
  const auto passes = [](MemoryMeter& meter) {
    const MeteredMemory metered(meter);
    return check_memory_limit().has_value();
  };
  EXPECT_TRUE(passes(first) && passes(second) && passes(small));
  {
    const MeteredMemory running(first);
    EXPECT_TRUE(check_memory_limit());
    EXPECT_FALSE(passes(second));
    EXPECT_TRUE(passes(small));
    EXPECT_TRUE(check_memory_limit());
  }
  EXPECT_TRUE(passes(second));
}

TEST_F(SharedLimit, ATaskPastItsOwnLimitIsNotTriedAgain) {
  MemoryMeter meter{.limit_bytes = 400 * mib, .held_bytes = 600 * mib};
  EXPECT_EQ(meter.check().error().problem, Problem::bad_input);
}

}  // namespace
}  // namespace patchcensus
