#include "store/circuit_breaker.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class Breaker : public testing::Test {
 protected:
  // Whether the call was made.
  bool call(Duration takes, const Result<>& outcome = {}) {
    bool is_made = false;
    std::ignore = breaker.guard([&] {
      is_made = true;
      now += takes;
      return outcome;
    });
    return is_made;
  }

  Instant now;
  CircuitBreaker breaker{[this] { return now; }};
  const Result<> unavailable = fail(Problem::unavailable, "There is no answer.");
};

TEST_F(Breaker, ASlowStoreDoesNotOpenIt) {
  std::ignore = breaker.guard([&]() -> Result<> {
    now += 5s;
    EXPECT_EQ(breaker.silence(), 5s);
    EXPECT_TRUE(call(5s));
    EXPECT_EQ(breaker.silence(), 0s);
    return {};
  });
  now += 1h;
  EXPECT_EQ(breaker.silence(), 0s);
}

TEST_F(Breaker, NeitherDoesOneQuickFailureNorAMissingObject) {
  EXPECT_TRUE(call(10ms, unavailable));
  EXPECT_TRUE(call(1s, fail(Problem::not_found, "There is no such object.")));
  EXPECT_TRUE(call(0s));
}

TEST_F(Breaker, OnceOpenItWaitsForAProbeThatIsAnswered) {
  EXPECT_TRUE(call(1s, unavailable));
  EXPECT_FALSE(call(0s));
  std::ignore = breaker.probe([&]() -> Result<> {
    now += 10s;
    EXPECT_FALSE(call(0s));
    return {};
  });
  EXPECT_TRUE(call(0s));
}

TEST_F(Breaker, WithoutProbesItLetsACallThroughAfterASecond) {
  EXPECT_TRUE(call(1s, unavailable));
  now += 1s;
  EXPECT_TRUE(call(0s));
}

}  // namespace
}  // namespace patchcensus
