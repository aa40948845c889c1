#include <gtest/gtest.h>

#include "cluster/slot.h"

namespace patchcensus {
namespace {

TEST(AbsentStore, NeverFailsALeafAndIsNamedAsWhatTheJobWaitsFor) {
  const Instant now{};
  Slot slot({.is_leaf = true}, /*job_hash=*/1, now);
  for (int i = 0; i < 100; ++i) slot.on_failure({"a", {}, {Problem::unavailable, "down"}}, now);
  EXPECT_FALSE(slot.hopeless());
  EXPECT_EQ(slot.waiting_for(), "down" + std::string(retries_are_held_back));
  for (const char* worker : {"a", "b", "c"}) slot.on_failure({worker, {}, {Problem::failed}}, now);
  EXPECT_TRUE(slot.hopeless());
}

}  // namespace
}  // namespace patchcensus
