#include "base/memo.h"

#include <gtest/gtest.h>
#include <atomic>
#include <latch>
#include <thread>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

const std::string page(10'000, 'x');
constexpr uint64_t ten_pages_bytes = 105'000;

TEST(Memo, TellsKeysAndTypesApart) {
  Memo memo(ten_pages_bytes);
  memo.put("a", 1, 1ms);
  EXPECT_EQ(*memo.find<int>("a"), 1);
  EXPECT_EQ(memo.find<int>("b"), nullptr);
  EXPECT_EQ(memo.find<double>("a"), nullptr);
}

TEST(Memo, CountsHowOftenAKeyWasAskedFor) {
  Memo memo(0);
  for (uint32_t i = 0; i < 300; ++i) ASSERT_EQ(memo.count_asking("a"), std::min(i, 255U));
  EXPECT_EQ(memo.count_asking("b"), 0);
}

TEST(Memo, KeepsWhatSavesMostWithinItsBudget) {
  Memo memo(ten_pages_bytes);
  for (int i = 0; i < 100; ++i) {
    memo.put(std::to_string(i), page, i % 20 == 19 ? 1s : 1ms);
    ASSERT_LE(memo.held_bytes(), ten_pages_bytes);
  }
  for (int i = 19; i < 100; i += 20) EXPECT_NE(memo.find<std::string>(std::to_string(i)), nullptr);
}

int hits_in_a_round(Memo& memo, const std::string& prefix, int keys) {
  int hits = 0;
  for (int i = 0; i < keys; ++i) {
    const std::string key = prefix + std::to_string(i);
    if (memo.find<std::string>(key)) {
      ++hits;
    } else {
      memo.put(key, page, 1ms);
    }
  }
  return hits;
}

TEST(Memo, KeepsAFixedPartOfWhatDoesNotFit) {
  Memo memo(ten_pages_bytes);
  hits_in_a_round(memo, "", 20);
  for (int round = 0; round < 3; ++round) hits_in_a_round(memo, "", 20);
  for (int round = 0; round < 20; ++round) ASSERT_EQ(hits_in_a_round(memo, "", 20), 10);
}

TEST(Memo, FollowsAChangeOfInterest) {
  Memo memo(ten_pages_bytes);
  for (int round = 0; round < 1000; ++round) hits_in_a_round(memo, "old", 10);
  for (int round = 0; round < 30; ++round) hits_in_a_round(memo, "new", 10);
  EXPECT_EQ(hits_in_a_round(memo, "new", 10), 10);
}

TEST(Memo, MakesAValueOnceForThoseWhoAskTogether) {
  Memo memo(ten_pages_bytes);
  std::atomic<int> made = 0;
  std::latch asking(8);
  const auto make = [&] {
    asking.wait();
    return ++made;
  };
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      asking.count_down();
      EXPECT_EQ(**memo.get<int>("a", make, 1h), 1);
    });
  }
}

TEST(Memo, AMakerThatHangsHoldsNobody) {
  Memo memo(ten_pages_bytes);
  std::latch has_begun(1);
  std::latch may_end(1);
  const std::jthread hung([&] {
    std::ignore = memo.get<int>("a", [&] {
      has_begun.count_down();
      may_end.wait();
      return 1;
    });
  });
  has_begun.wait();
  EXPECT_EQ(**memo.get<int>("a", [] { return 2; }, 1ms), 2);
  EXPECT_EQ(**memo.get<int>("a", [] { return 3; }, 1h), 2);
  may_end.count_down();
}

TEST(Memo, AMakerThatFailsOrThrowsLeavesNothing) {
  Memo memo(ten_pages_bytes);
  EXPECT_FALSE(memo.get<int>("a", [] { return fail(Problem::failed, "Called off."); }));
  EXPECT_THROW(std::ignore = memo.get<int>(
                   "a", []() -> int { throw std::bad_alloc(); }, 1h),
               std::bad_alloc);
  EXPECT_EQ(**memo.get<int>("a", [] { return 1; }, 1h), 1);
}

TEST(Memo, GivesItsMemoryToTasksThatNeedIt) {
  limit_memory_of_all_tasks(8 << 20);
  process_memo().put("a", std::string(2 << 20, 'x'), 1s);
  MemoryMeter task{.limit_bytes = 8 << 20, .held_bytes = 5 << 20};
  EXPECT_TRUE(task.check());
  EXPECT_NE(process_memo().find<std::string>("a"), nullptr);
  task.held_bytes = 7 << 20;
  EXPECT_TRUE(task.check());
  EXPECT_EQ(process_memo().held_bytes(), 0);
  limit_memory_of_all_tasks(UINT64_MAX);
}

}  // namespace
}  // namespace patchcensus
