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

TEST_F(SharedLimit, TheLargeTaskMakesRoomAndTheSmallOnesGoOn) {
  MemoryMeter large{.limit_bytes = 400 * mib, .held_bytes = 390 * mib};
  MemoryMeter small{.limit_bytes = 400 * mib, .held_bytes = 100 * mib};
  EXPECT_TRUE(large.check());
  EXPECT_TRUE(small.check());
  {
    MemoryMeter another{.limit_bytes = 400 * mib, .held_bytes = 100 * mib};
    EXPECT_TRUE(another.check());
    EXPECT_TRUE(small.check());
    EXPECT_EQ(large.check().error().problem, Problem::unavailable);
  }
  EXPECT_TRUE(large.check());
}

TEST_F(SharedLimit, ATaskPastItsOwnLimitIsNotTriedAgain) {
  MemoryMeter meter{.limit_bytes = 400 * mib, .held_bytes = 600 * mib};
  EXPECT_EQ(meter.check().error().problem, Problem::bad_input);
}

}  // namespace
}  // namespace patchcensus
