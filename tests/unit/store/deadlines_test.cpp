#include "store/deadlines.h"

#include <gtest/gtest.h>

#include <sys/resource.h>
#include <atomic>
#include <future>
#include <thread>

#include "base/memory_meter.h"
#include "net/user_pool.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// A bucket in which the first call after `calls = 0` is slow.
class SlowOnce final : public Store {
 public:
  std::atomic<int> calls = 1;
  std::function<void()> be_slow;

  Result<> put(const std::string& /*key*/, std::string_view /*bytes*/) override { return call(); }
  Result<> remove(const std::string& /*key*/) override { return call(); }
  Result<std::string> get(const std::string& /*key*/) override {
    return call().map([] { return std::string(1 << 20, 'x'); });
  }
  Result<std::vector<ObjectInfo>> list(const std::string& /*folder*/) override {
    return call().map([] { return std::vector<ObjectInfo>(10'000); });
  }
  Result<std::vector<std::string>> list_folders(const std::string& /*folder*/) override {
    return {};
  }

 private:
  Result<> call() {
    if (calls++ == 0) be_slow();
    return {};
  }
};

class DeadlinesTest : public testing::Test {
 protected:
  std::shared_ptr<SlowOnce> bucket = std::make_shared<SlowOnce>();
  std::shared_ptr<Store> store = with_deadlines(bucket);
};

TEST_F(DeadlinesTest, AListingInTheSlowTailIsAnsweredByItsRepeat) {
  for (int call = 0; call < 200; ++call) ASSERT_TRUE(store->list("maps/"));
  std::promise<void> over;
  bucket->be_slow = [ended = over.get_future().share()] { ended.wait(); };
  bucket->calls = 0;
  EXPECT_TRUE(store->list("maps/a/"));
  over.set_value();
}

TEST_F(DeadlinesTest, WhatCouldUndoALaterCallIsNeverRepeated) {
  bucket->be_slow = [] { std::this_thread::sleep_for(250ms); };
  for (const std::string key : {"uploads/a/map.tif", "ledger/a/aside_2_3.198",
                                "ledger/stamps/2_417_5f3a9c0e12b47d68", "maps/gone"}) {
    const auto call = [&] { return key == "maps/gone" ? store->remove(key) : store->put(key, ""); };
    for (int earlier = 0; earlier < 100; ++earlier) ASSERT_TRUE(call());
    bucket->calls = 0;
    ASSERT_TRUE(call());
    EXPECT_EQ(bucket->calls, 1) << key;
  }
}

// Otherwise a picture's call would leave a thread of the lowest priority for the next proof.
TEST(Deadlines, TheirThreadsDoNotInheritTheCallersPriority) {
  std::promise<int> niceness;
  OffloadPool calls(1, std::nullopt);
  UserPool pictures({.niceness = 19});
  pictures.post(
      "ann", [&] { calls.post([&] { niceness.set_value(getpriority(PRIO_PROCESS, gettid())); }); });
  EXPECT_EQ(niceness.get_future().get(), getpriority(PRIO_PROCESS, getpid()));
}

TEST_F(DeadlinesTest, TheCallersMeterDoesNotDrift) {
  MemoryMeter meter;
  const MeteredMemory counting(meter);
  for (int call = 0; call < 20; ++call) ASSERT_TRUE(store->list("maps/"));
  EXPECT_LT(std::abs(meter.held_bytes), 1 << 16);
}

}  // namespace
}  // namespace patchcensus
