#include <gtest/gtest.h>
#include <pthread.h>
#include <unistd.h>
#include <array>
#include <thread>

#include "node/process.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// As a library's handler does when it wants a lock that another thread held at the fork.
TEST(Child, StartsEvenIfALibrarysForkHandlerWouldHang) {
  static bool hangs = false;
  const auto in_child = [] {
    while (hangs) pause();
  };
  ASSERT_EQ(pthread_atfork(nullptr, nullptr, in_child), 0);
  hangs = true;
  auto child = Child::start({.words = {"true"}});
  hangs = false;
  ASSERT_TRUE(child);
  EXPECT_TRUE(child->ends_within(5s));
}

TEST(Child, StartsWhileOtherThreadsStartTheirs) {
  std::array<std::jthread, 8> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (int i = 0; i < 25; ++i) ASSERT_TRUE(Child::start({{"true"}}).value().ends_within(10s));
    });
  }
}

}  // namespace
}  // namespace patchcensus
