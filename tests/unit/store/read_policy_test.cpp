#include "store/s3/read_policy.h"

#include <gtest/gtest.h>
#include <random>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class ReadPolicyTest : public testing::Test {
 protected:
  // Wants 1,000 reads a second for so long, and returns how many it sent in each second.
  double offer(int seconds, const std::function<bool()>& is_refused) {
    int sent = 0;
    for (int read = 0; read < 1000 * seconds; ++read) {
      now += 1ms;
      if (!policy.reserve(1, now)) continue;
      ++sent;
      policy.on_reply(is_refused(), now);
    }
    return static_cast<double>(sent) / seconds;
  }

  std::function<bool()> above(int reads_per_second) {
    return [=, this, paid_until = now]() mutable {
      if (paid_until > now) return true;
      paid_until = std::max(paid_until, now - 100ms) + Duration(1s) / reads_per_second;
      return false;
    };
  }

  std::function<bool()> by_chance(double share) {
    return [=, this] { return std::bernoulli_distribution(share)(random); };
  }

  ReadPolicy policy;
  Instant now{1h};
  std::mt19937 random{1};
};

TEST_F(ReadPolicyTest, ThePaceFollowsABucketsLimitDownAndUp) {
  EXPECT_EQ(offer(5, by_chance(0)), 1000);
  std::ignore = offer(5, above(200));
  const double sent = offer(30, above(200));
  EXPECT_GT(sent, 200);
  EXPECT_LT(sent, 330);
  std::ignore = offer(3, by_chance(0));
  EXPECT_EQ(offer(5, by_chance(0)), 1000);
}

TEST_F(ReadPolicyTest, RefusalsThatThisNodeDoesNotCauseCostItLittle) {
  EXPECT_EQ(offer(30, by_chance(0.2)), 1000);
  EXPECT_GT(offer(30, by_chance(0.5)), 800);
}

TEST_F(ReadPolicyTest, ABucketThatRefusesAllGetsFewReadsAndNoRepeats) {
  std::ignore = offer(5, by_chance(1));
  EXPECT_NEAR(offer(30, by_chance(1)), 20, 1);
  for (int read = 0; read < 100; ++read) std::ignore = policy.patience_for(100);
  EXPECT_FALSE(policy.may_repeat(100, 1s));
}

TEST_F(ReadPolicyTest, EachSizeLearnsItsOwnTail) {
  int repeats = 0;
  for (int read = 0; read < 10'000; ++read) {
    for (const auto& [size_bytes, usual] : {std::pair(100, 100ms), std::pair(1 << 20, 500ms)}) {
      const Duration patience = policy.patience_for(size_bytes);
      if (usual * std::uniform_real_distribution(0.2, 1.0)(random) > patience)
        repeats += policy.may_repeat(size_bytes, patience) ? 1 : 0;
    }
  }
  EXPECT_NEAR(policy.patience_for(100) / 1ms, 100, 20);
  EXPECT_NEAR(policy.patience_for(1 << 20) / 1ms, 500, 100);
  EXPECT_NEAR(repeats, 600, 200);
}

TEST_F(ReadPolicyTest, TheVeryFirstReadMayBeRepeated) {
  EXPECT_TRUE(policy.may_repeat(100, policy.patience_for(100)));
}

TEST_F(ReadPolicyTest, RepeatsAndRetriesHaveBudgets) {
  int repeats = 0;
  int retries = 0;
  for (int read = 0; read < 1000; ++read) {
    repeats += policy.may_repeat(100, policy.patience_for(100)) ? 1 : 0;
    retries += policy.may_retry(now) ? 1 : 0;
  }
  EXPECT_NEAR(repeats, 30 + 100, 1.5);
  EXPECT_EQ(retries, 100);
  policy.on_success();
  EXPECT_TRUE(policy.may_retry(now));
  EXPECT_FALSE(policy.may_retry(now));
}

}  // namespace
}  // namespace patchcensus
