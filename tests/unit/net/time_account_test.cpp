#include "net/time_account.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>
#include <future>

#include "net/offload_pool.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

TEST(TimeAccount, AUserMaySpendFiveSecondsAndThenAQuarterOfACore) {
  TimeAccount account;
  const Instant now(1h);
  account.charge(5s, now);
  EXPECT_FALSE(account.is_overdrawn(now));
  account.charge(1s, now + 4s);
  EXPECT_FALSE(account.is_overdrawn(now + 4s));
  account.charge(1ms, now + 4s);
  EXPECT_TRUE(account.is_overdrawn(now + 4s));
}

TEST(TimeAccount, ADebtOfAnySizeIsSoonForgotten) {
  TimeAccount account;
  const Instant now(1h);
  account.charge(1h, now);
  EXPECT_TRUE(account.is_overdrawn(now + 1s));
  EXPECT_FALSE(account.is_overdrawn(now + 2s));
}

TEST(TimeAccount, TwentyThreadsPayTwentyTimesAsMuch) {
  TimeAccount account;
  const Instant now(1h);
  account.count_threads(20);
  account.charge(251ms, now);
  EXPECT_TRUE(account.is_overdrawn(now));
}

// With one thread, Eve's own is the only one at hand, both to do Ann's work and to start another.
TEST(TimeAccount, OneUsersLowPriorityNeverPassesToAnothersWork) {
  const auto niceness = [] { return getpriority(PRIO_PROCESS, gettid()); };
  TimeAccount eve;
  TimeAccount ann;
  eve.count_threads(10'000);  // So that the first sample overdraws her account.
  std::promise<int> eves;
  std::promise<int> anns;
  OffloadPool pool(1, std::nullopt);
  const auto compute_until_lowered = [&] {
    pool.post([&] { anns.set_value(niceness()); }, &ann);
    while (!has_low_priority()) std::this_thread::yield();
    eves.set_value(niceness());
  };
  pool.post(compute_until_lowered, &eve);
  EXPECT_EQ(eves.get_future().get(), std::min(niceness() + 15, 19));
  EXPECT_EQ(anns.get_future().get(), niceness());
}

}  // namespace
}  // namespace patchcensus
