#include "net/asio_loop.h"

#include <gmock/gmock.h>
#include <csignal>
#include <thread>

#include "net/offload_pool.h"

namespace patchcensus {

using namespace std::chrono_literals;

TEST(AsioLoop, CallsComeInOrderAndNeverEarly) {
  AsioLoop loop(1);
  const Instant begun = loop.now();
  std::string calls;
  loop.after(0ms, [&] { calls += 'a'; });
  loop.after(0ms, [&] { calls += 'b'; });
  loop.after(20ms, [&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(calls, "ab");
  EXPECT_GE(loop.now() - begun, 20ms);
}

TEST(AsioLoop, WorkRunsElsewhereAndItsSequelHere) {
  AsioLoop loop(1);
  const auto here = std::this_thread::get_id();
  offload_for(loop, std::this_thread::get_id, [&](std::thread::id there) {
    EXPECT_NE(there, here);
    EXPECT_EQ(std::this_thread::get_id(), here);
    loop.stop();
  });
  loop.run();
}

TEST(AsioLoop, ARetiredThreadDoesNoMoreWorkEvenInAFullPool) {
  AsioLoop loop(1);
  const auto work = [] {
    thread_local int earlier_work = 0;
    retire_this_thread();
    return earlier_work++;
  };
  int left = 20;
  for (int i = left; i > 0; --i) {
    offload_for(loop, work, [&](int earlier_work) {
      EXPECT_EQ(earlier_work, 0);
      if (--left == 0) loop.stop();
    });
  }
  loop.run();
}

TEST(AsioLoop, EveryStopSignalReachesTheLogic) {
  AsioLoop loop(1);
  loop.on_stop_signal([&] { loop.stop(); });
  for (const int signal : {SIGTERM, SIGINT}) {
    std::raise(signal);
    loop.run();
  }
}

}  // namespace patchcensus
