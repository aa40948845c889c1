#include "grid/rect.h"

#include <gtest/gtest.h>

namespace patchcensus {

TEST(Rect, IntersectionIsTheSharedPartOrEmpty) {
  EXPECT_EQ(intersect({0, 0, 4, 4}, {2, 3, 9, 9}), (Rect{2, 3, 2, 1}));
  EXPECT_TRUE(intersect({0, 0, 4, 4}, {4, 0, 1, 1}).empty());
}

TEST(Rect, TilesFollowTheGridOfTheWholeMap) {
  EXPECT_EQ(tiles_of({3, 1, 3, 2}, {4, 2}),
            (std::vector<Rect>{{3, 1, 1, 1}, {4, 1, 2, 1}, {3, 2, 1, 1}, {4, 2, 2, 1}}));
}

}  // namespace patchcensus
