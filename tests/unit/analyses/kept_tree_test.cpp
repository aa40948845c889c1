#include "analyses/kept_tree.h"

#include <gtest/gtest.h>

#include "store/memory_store.h"
#include "support/drawn_map.h"

namespace patchcensus {
namespace {

// A pass that starts again may cut a region in another way, and the old write may land last.
TEST(KeptTree, ALateWriteOfAnotherPlansSummariesReplacesNothing) {
  const DrawnMap map = DrawnMap::draw({"11111111", "11111111"});
  const std::vector<Part> new_plan{{{{0, 0, 4, 2}}}, {{{4, 0, 4, 2}}}};
  const std::vector<Part> old_plan{{{{0, 0, 2, 2}}}, {{{2, 0, 6, 2}}}};
  const KeptTree tree(
      {.map = borrowed(map), .store = std::make_shared<MemoryStore>(), .scratch = "job/"}, "tree");
  for (const auto& plan : {new_plan, old_plan}) {
    Findings findings;
    const auto summary_of = [&](const Part& part) {
      return label_uniform(1, part.branch.rect, {map.info().rect()}, findings);
    };
    ASSERT_TRUE(tree.keep(plan, as_one_landscape({summary_of(plan[0]), summary_of(plan[1])})));
  }
  EXPECT_TRUE(tree.kept(new_plan));
}

}  // namespace
}  // namespace patchcensus
