#include <gtest/gtest.h>
#include <atomic>
#include <latch>
#include <thread>

#include "base/pulse.h"
#include "store/s3/key_cache.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// The keys are named "1", "2" and so on, and last an hour.
struct KeyRenewal : testing::Test {
  std::atomic<KeyCache::Time> now{KeyCache::Time(1000h)};
  std::atomic<int> searches = 0;
  std::function<Result<>()> before_each = [] { return Result<>(); };
  std::shared_ptr<KeyCache> cache = std::make_shared<KeyCache>(
      [this]() -> Result<FoundKeys> {
        const int number = ++searches;
        TRY(before_each());
        return FoundKeys{{std::to_string(number)}, "a profile", now.load() + 1h};
      },
      [this] { return now.load(); });

  void pass(std::chrono::seconds time) { now = now.load() + time; }
  [[nodiscard]] std::string key() const { return cache->keys().value().keys.access_key; }
};

TEST_F(KeyRenewal, ManyThreadsShareOneSearch) {
  std::vector<std::jthread> threads(16);
  for (auto& thread : threads) thread = std::jthread([&] { EXPECT_EQ(key(), "1"); });
  threads.clear();
  EXPECT_EQ(cache->fresh_keys().value().keys.access_key, "1");
  EXPECT_EQ(searches, 1);
}

TEST_F(KeyRenewal, BeginsHalfwayAndNobodyWaitsForIt) {
  EXPECT_EQ(key(), "1");
  std::latch has_begun(1);
  std::latch may_end(1);
  before_each = [&] {
    has_begun.count_down();
    may_end.wait();
    return Result<>();
  };
  pass(30min);
  EXPECT_EQ(key(), "1");
  has_begun.wait();
  EXPECT_EQ(key(), "1");
  may_end.count_down();
  EXPECT_EQ(cache->fresh_keys().value().keys.access_key, "2");
}

TEST_F(KeyRenewal, OldKeysServeThroughAnOutageButNotBeyondTheirExpiry) {
  EXPECT_EQ(key(), "1");
  before_each = []() -> Result<> { return fail(Problem::not_found, "The file is gone."); };
  pass(50min);
  EXPECT_FALSE(cache->fresh_keys());
  EXPECT_EQ(key(), "1");
  pass(9min + 30s);
  EXPECT_EQ(cache->keys().error().problem, Problem::unavailable);
  before_each = [] { return Result<>(); };
  pass(2s);
  EXPECT_EQ(key(), "4");
}

TEST_F(KeyRenewal, OneThatHangsBeyondTheExpiryIsNamed) {
  EXPECT_EQ(key(), "1");
  std::latch may_end(1);
  before_each = [&] {
    may_end.wait();
    return Result<>();
  };
  pass(1h);
  const Error error = cache->keys().error();
  EXPECT_EQ(error.problem, Problem::unavailable);
  EXPECT_TRUE(error.message.starts_with("The keys for S3 from a profile have expired"));
  may_end.count_down();
  EXPECT_EQ(cache->fresh_keys().value().keys.access_key, "2");
}

TEST_F(KeyRenewal, ASlowFirstSearchIsNoHangOfTheStoreAndOnlyItIsAwaited) {
  Pulse pulse;
  const Pulse::Scope watched(&pulse);
  before_each = [&]() -> Result<> {
    for (int i = 0; i < 1000 && pulse.signs() == 0; ++i) std::this_thread::sleep_for(10ms);
    return fail(Problem::unavailable, "It took a minute.");
  };
  EXPECT_EQ(cache->keys().error().message, "It took a minute.");
  ASSERT_GT(pulse.signs(), 0U);

  std::latch may_end(1);
  before_each = [&] {
    may_end.wait();
    return Result<>();
  };
  pass(2s);
  EXPECT_EQ(cache->keys().error().message, "It took a minute.");
  may_end.count_down();
  EXPECT_EQ(cache->fresh_keys().value().keys.access_key, "2");
}

}  // namespace
}  // namespace patchcensus
