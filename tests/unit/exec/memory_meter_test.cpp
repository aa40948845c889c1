#include "base/memory_meter.h"

#include <gtest/gtest.h>
#include <future>

#include "base/sanitizers.h"
#include "exec/within_memory.h"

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

TEST_F(SharedLimit, TheBuffersThatThreadsKeepHaveAQuarterOfItTogether) {
  if (is_sanitized) GTEST_SKIP() << "Nothing is counted under a sanitizer.";
  const auto finds_its_buffer = [](OffloadPool& pool) {
    const auto found = std::make_shared<std::promise<bool>>();
    pool.post([found] {
      bool is_there = false;
      std::ignore = within_memory(400 * mib, [&]() -> Result<Product> {
        thread_local std::vector<char> buffer;
        is_there = buffer.capacity() > 0;
        buffer.reserve(70 * mib);
        return Product{};
      });
      found->set_value(is_there);  // Its buffer counts as an idle thread's only now.
    });
    return found->get_future().get();
  };
  OffloadPool first(1, std::nullopt);
  OffloadPool second(1, std::nullopt);
  EXPECT_FALSE(finds_its_buffer(first));
  EXPECT_TRUE(finds_its_buffer(first));
  EXPECT_FALSE(finds_its_buffer(second));
  EXPECT_FALSE(finds_its_buffer(second));

  // The buffers of a thread that is at work count among the tasks' memory instead.
  std::promise<void> done;
  first.post([&] {
    std::ignore = within_memory(400 * mib, [&]() -> Result<Product> {
      EXPECT_GE(bytes_of_all_tasks(), 70 * mib);
      EXPECT_FALSE(finds_its_buffer(second));
      EXPECT_TRUE(finds_its_buffer(second));
      return Product{};
    });
    done.set_value();
  });
  done.get_future().wait();
  first.join();
}

}  // namespace
}  // namespace patchcensus
