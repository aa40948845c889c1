#include "cluster/slot.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using enum Slot::Publish;

class LeafSlot : public testing::Test {
 protected:
  LeafSlot() { EXPECT_EQ(slot.review(now, {}), home); }

  bool beat(const std::string& worker) { return slot.on_beat({.worker = worker}, now); }
  Slot::Publish after(Duration time, std::optional<Pace> pace = {}) {
    return slot.review(now += time, pace);
  }

  Instant now;
  Slot slot{true, false, 1, now};
};

TEST_F(LeafSlot, WaitingInAQueueIsNotLateness) {
  int copies = 0;
  for (int step = 0; step < 600; ++step) {
    const auto where = after(100ms);
    ASSERT_NE(where, home);
    copies += where == spare ? 1 : 0;
  }
  EXPECT_GT(copies, 0);
  EXPECT_LT(copies, 8);
}

TEST_F(LeafSlot, OneThatNeedsACacheIsQueuedAgainForItsPoolLongBeforeAStrangerMayFetchIt) {
  slot = Slot(/*is_leaf=*/true, /*needs_cache=*/true, 1, now);
  const Pace pace{30ms, 10ms};
  EXPECT_EQ(after(0ms), home);
  EXPECT_EQ(after(100ms, pace), no);
  EXPECT_EQ(after(20ms, pace), home_again);
  EXPECT_EQ(after(1s, pace), no);
  EXPECT_EQ(after(400ms, pace), spare);
}

TEST_F(LeafSlot, OneThatItsPoolCannotStoreGoesToOtherPoolsFirst) {
  slot = Slot(/*is_leaf=*/true, /*needs_cache=*/true, 1, now);
  const Pace pace{30ms, 10ms};
  EXPECT_EQ(after(0ms), home);
  slot.on_failure({.worker = "first", .error = {Problem::unavailable, "No store."}}, now);
  EXPECT_EQ(after(50ms, pace), spare);
  EXPECT_EQ(after(120ms, pace), home_again);
}

TEST_F(LeafSlot, ALeadWithoutTheStoreIsDoubledOnlyIfItsSiblingsGetOn) {
  slot = Slot(/*is_leaf=*/false, /*needs_cache=*/false, 1, now);
  EXPECT_EQ(after(0ms), home);
  EXPECT_TRUE(slot.on_beat({.worker = "first", .lacks_store = true}, now));
  EXPECT_EQ(after(10ms), no);
  EXPECT_EQ(after(10ms, Pace{30ms, 10ms}), home);
}

TEST_F(LeafSlot, ASecondTakerIsTurnedAwayUntilTheFirstFallsSilent) {
  EXPECT_TRUE(beat("first"));
  EXPECT_FALSE(beat("second"));
  EXPECT_EQ(after(100ms), no);
  EXPECT_EQ(after(400ms), home);
  EXPECT_TRUE(beat("second"));
}

TEST_F(LeafSlot, ThreeWorkersThatVanishWithMuchMemoryInUseFailTheJobAndOthersDoNot) {
  for (const std::string worker : {"a", "b", "c", "d", "full-1", "full-2", "full-3"}) {
    EXPECT_FALSE(slot.hopeless());
    EXPECT_TRUE(slot.on_beat({.worker = worker, .uses_much_memory = worker.size() > 1}, now));
    after(4s);
  }
  EXPECT_TRUE(slot.hopeless());
}

TEST_F(LeafSlot, ALeadGetsABackupOnlyWhenItSaysThatItIsStalled) {
  slot = Slot(/*is_leaf=*/false, /*needs_cache=*/false, 1, now);
  EXPECT_EQ(after(0ms), home);
  for (const bool is_stalled : {false, false, true}) {
    now += 1min;
    EXPECT_TRUE(slot.on_beat({.worker = "lead", .is_stalled = is_stalled}, now));
    EXPECT_EQ(after(0ms), is_stalled ? home : no);
  }
}

TEST_F(LeafSlot, AWorkerFarSlowerThanItsSiblingsGetsCompany) {
  beat("slow");
  now += 200ms;
  beat("slow");
  EXPECT_EQ(after(0ms, Pace{300ms, 300ms}), no);
  EXPECT_EQ(after(0ms, Pace{10ms, 10ms}), home);
  EXPECT_TRUE(beat("quick"));
  EXPECT_TRUE(beat("slow"));
}

TEST_F(LeafSlot, OnceItsSiblingsAreDoneAShortSilenceIsEnoughAndIsAnsweredOnce) {
  const Pace pace{1s, 1s};
  beat("dead");
  EXPECT_EQ(after(110ms, pace), home);
  for (int step = 0; step < 40; ++step) {
    EXPECT_TRUE(beat("alive"));
    EXPECT_EQ(after(25ms, pace), no);
  }
}

TEST_F(LeafSlot, ASlowLaneExcusesSilenceButNotForEver) {
  beat("far");
  EXPECT_EQ(slot.review(now += 2s, Pace{10ms, 10ms}, /*lag=*/1s), no);
  EXPECT_EQ(slot.review(now += 3s, Pace{10ms, 10ms}, /*lag=*/1s), home);
}

TEST_F(LeafSlot, AWorkerIsHeldToTheBeatThatItPromised) {
  EXPECT_TRUE(slot.on_beat({.worker = "unhurried", .next_in_ms = 500}, now));
  EXPECT_EQ(after(1s), no);
  EXPECT_EQ(after(1s), home);
}

TEST_F(LeafSlot, CrashesFailItButAnAbsentStoreNeverDoes) {
  for (int i = 0; i < 100; ++i) slot.on_failure({"a", {}, {Problem::unavailable, "down"}}, now);
  EXPECT_FALSE(slot.hopeless());
  EXPECT_EQ(slot.waiting_for(), "down");
  for (const char* worker : {"a", "b", "c"}) slot.on_failure({worker, {}, {Problem::failed}}, now);
  EXPECT_TRUE(slot.hopeless());
}

}  // namespace
}  // namespace patchcensus
