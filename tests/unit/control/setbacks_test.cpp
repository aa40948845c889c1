#include "control/scheduling/setbacks.h"

#include <gmock/gmock.h>

#include "cluster/slot.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class SetbacksTest : public testing::Test {
 protected:
  SetbacksTest() { live.pending["job"] = {}; }

  // The node that ran the job ends, and the next starts and reads the heartbeats.
  void restart(bool cleanly = false) {
    live.heartbeats[name].record = {.running = {{"job", {}}}, .setbacks = node.records()};
    node = Setbacks({.node_name = name, .stall_limit = 100s}, cleanly);
    node.observe(live, now);
  }

  void pass(int seconds, uint64_t work_done, const std::string& waiting_for) {
    for (; seconds > 0; --seconds) {
      node.observe(live, now += 1s);
      node.note("job", work_done, waiting_for);
    }
  }

  void sit_out_the_pause() {
    while (!node.reason_to_pause("job", now).empty()) pass(1, 0, node.reason_to_pause("job", now));
  }

  [[nodiscard]] bool has_failed() const { return node.verdicts().contains("job"); }

  std::string name = "control-0";
  LiveRecords live;
  Instant now;
  Setbacks node{{.node_name = name, .stall_limit = 100s}, true};
};

TEST_F(SetbacksTest, NoNumberOfDeathsFailsAJobThatGetsFurther) {
  for (uint64_t death = 1; death <= 500; ++death) {
    restart();
    EXPECT_EQ(node.is_suspect("job"), death >= 2);
    sit_out_the_pause();
    ASSERT_FALSE(has_failed());
    pass(1, death / 5, "");
  }
}

TEST_F(SetbacksTest, AJobWithoutTheStoreWaitsItsTurnOnANodeThatHasItUntilThatFallsSilent) {
  Duration store_silence{};
  const auto lack_the_store = [&](int seconds, bool other_has_it) {
    for (; seconds > 0; --seconds) {
      if (other_has_it) ++live.heartbeats["control-1"].revision;
      node.observe(live, now += 1s, store_silence += 1s);
      node.note("job", 0, "The store did not answer.");
    }
  };
  lack_the_store(1'000, true);
  EXPECT_FALSE(has_failed());
  lack_the_store(200, false);
  EXPECT_TRUE(has_failed());
}

// One task, whose workers die as soon as they take it until the job has waited for `deaths_last`.
// Returns how long it had waited when it failed, or nothing if a worker has survived.
std::optional<Duration> wait_until_failure(uint64_t job_hash, Duration deaths_last) {
  LiveRecords live;
  live.pending["job"] = {};
  Setbacks node({.node_name = "control-0", .stall_limit = 200s}, true);
  Instant now;
  Slot slot({.is_leaf = true}, job_hash, now);
  for (Duration waited{}; true; now += 100ms) {
    if (slot.review(now, std::nullopt)) {
      if (waited >= deaths_last) return std::nullopt;
      EXPECT_TRUE(slot.on_heartbeat({.worker = "worker"}, now));
    }
    node.observe(live, now);
    node.note("job", 0, slot.waiting_for());
    if (!slot.waiting_for().empty()) waited += 100ms;
    if (!node.verdicts().empty()) return waited;
  }
}

TEST(HeldBackRetries, AJobWhoseWorkersStopDyingBeforeItsDeadlineGetsItsRetry) {
  for (uint64_t job = 0; job < 50; ++job) {
    const uint64_t job_hash = job * 0x9E3779B97F4A7C15;
    EXPECT_FALSE(wait_until_failure(job_hash, 195s)) << job;
    EXPECT_EQ(wait_until_failure(job_hash, 1h), 233s) << job;
  }
}

// The same for a task that fails at once for as long as the store is away.
std::optional<Duration> wait_in_an_outage(Duration outage) {
  LiveRecords live;
  live.pending["job"] = {};
  Setbacks node({.node_name = "control-0", .stall_limit = 600s}, true);
  Instant now;
  Slot slot({.is_leaf = true}, /*job_hash=*/0, now);
  for (Duration waited{}; true; now += 100ms, waited += 100ms) {
    if (slot.review(now, std::nullopt)) {
      if (waited >= outage) return std::nullopt;
      slot.on_failure({.worker = "worker", .error = {Problem::unavailable, "It is away."}}, now);
    }
    node.observe(live, now);
    node.note("job", 0, slot.waiting_for());
    if (!node.verdicts().empty()) return waited;
  }
}

TEST(HeldBackRetries, AJobWhoseStoreReturnsBeforeItsDeadlineGetsItsRetry) {
  for (Duration outage = 580s; outage < 600s; outage += 1s) EXPECT_FALSE(wait_in_an_outage(outage));
  EXPECT_EQ(wait_in_an_outage(1h), 633s);
}

TEST_F(SetbacksTest, CleanRestartsAreNotEvenNoted) {
  for (int stop = 0; stop < 20; ++stop) restart(/*cleanly=*/true);
  EXPECT_TRUE(node.records().empty());
}

TEST_F(SetbacksTest, ThePausesOfAJobThatAlwaysDiesAtOnePlaceAddUpToTheLimit) {
  int deaths = 0;
  for (; !has_failed(); ++deaths) {
    pass(1'000, 7, "");
    restart();
    sit_out_the_pause();
  }
  EXPECT_EQ(deaths, 17);
}

TEST_F(SetbacksTest, AStallOutlastsARestartAndEndsOnlyWithNewWork) {
  pass(99, 5, "The store is down.");
  pass(99, 6, "The store is down.");
  restart(/*cleanly=*/true);
  pass(1'000, 6, "");
  EXPECT_FALSE(has_failed());
  pass(1, 6, "The source is down.");
  EXPECT_THAT(node.verdicts().at("job").message, testing::EndsWith("The source is down."));
}

}  // namespace
}  // namespace patchcensus
