#include "paint/stored.h"

#include <gtest/gtest.h>

#include "label/label_tile.h"
#include "store/memory_store.h"

namespace patchcensus {
namespace {

// A pass that starts again may cut a region in another way, and the old write may land last.
TEST(StoredLabels, ALateWriteOfAnotherPlansSummariesReplacesNothing) {
  const Rect region{0, 0, 8, 2};
  const Frame frame{region};
  const std::vector<Rect> new_plan{{0, 0, 4, 2}, {4, 0, 4, 2}};
  const std::vector<Rect> old_plan{{0, 0, 2, 2}, {2, 0, 6, 2}};
  MemoryStore store;
  const StoredLabels stored(store, "job/");
  for (const auto& plan : {new_plan, old_plan}) {
    Findings findings;
    ASSERT_TRUE(stored.put_summaries(region, {label_uniform(1, plan[0], frame, findings),
                                              label_uniform(1, plan[1], frame, findings)}));
  }
  EXPECT_TRUE(stored.summaries(region, new_plan, frame));
}

}  // namespace
}  // namespace patchcensus
