#include "exec/local_cuts.h"

#include <gmock/gmock.h>

namespace patchcensus {
namespace {

constexpr int64_t side = 4096;

// Eight by eight packs, of which a window cuts those of the first row.
TEST(LocalCuts, ThreadsShareThePacksThatAreLabeledAndLeaveTheIndexedOnesWhole) {
  const LocalCuts cuts{
      .bounds = {0, 100, 8 * side, 8 * side - 100},
      .grain = {1024, 1024},
      .leaf_cells = side * side,
      .is_indexed = [](const Rect& rect) { return rect.cols == side && rect.rows == side; }};
  size_t whole = 0;
  uint64_t cells = 0;
  for (const Part& part : cut_for_threads(cuts, 32)) {
    const Rect& rect = part.branch.rect;
    cells += rect.cell_count();
    whole += cuts.is_indexed(rect) ? 1 : 0;
    EXPECT_TRUE(cuts.is_indexed(rect) || rect.cell_count() <= side * side / 8) << to_string(rect);
  }
  EXPECT_EQ(whole, 56);
  EXPECT_EQ(cells, cuts.bounds.cell_count());
}

}  // namespace
}  // namespace patchcensus
