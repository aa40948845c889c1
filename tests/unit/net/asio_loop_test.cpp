#include "net/asio_loop.h"

#include <gmock/gmock.h>
#include <csignal>
#include <latch>
#include <thread>

#include "base/pulse.h"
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

TEST(AsioLoop, ALostThreadIsReplaced) {
  AsioLoop loop(1);
  std::latch comes_back(1);
  loop.offload_as("ann", [&] { comes_back.wait(); }, [&] { loop.stop(); });
  loop.offload_as("ann", [] {}, [&] { comes_back.count_down(); });
  loop.count_lost_thread("ann", 1);
  loop.run();
  EXPECT_EQ(loop.lost_threads(), 1);
  loop.join_offloads();
}

TEST(AsioLoop, ProcessorTimeShowsLifeButNotForEver) {
  AsioLoop loop(1);
  Pulse pulse;
  const auto compute = [&] {
    const Pulse::Scope watched(&pulse);
    while (pulse.signs() == 0) std::this_thread::yield();
  };
  loop.offload_as("ann", compute, [&] { loop.stop(); });
  loop.run();

  const uint64_t signs = pulse.signs();
  pulse.on_processor_time(Pulse::longest_loop);
  EXPECT_EQ(pulse.signs(), signs);
}

TEST(AsioLoop, TheProcessorTimeOfAWaitThatPollsShowsNoLife) {
  AsioLoop loop(1);
  Pulse pulse;
  const auto poll = [&] {
    const Pulse::Scope watched(&pulse);
    for (int look = 0; look < 150; ++look)
      std::this_thread::sleep_for(std::chrono::milliseconds(15));
    raise(SIGVTALRM);  // The sample that such a wait would earn after many seconds.
  };
  loop.offload_as("ann", poll, [&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(pulse.signs(), 0);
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
