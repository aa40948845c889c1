#include "exec/merge_parts.h"

#include <gtest/gtest.h>
#include <algorithm>

namespace patchcensus {
namespace {

// ((a b) (c (d e)))
const std::vector<Part> parts{{}, {.merges_after = 1}, {}, {}, {.merges_after = 3}};

Result<std::string> bracket(const std::string& first, const std::string& second) {
  return "(" + first + " " + second + ")";
}

TEST(PartTree, AnyOrderOfArrivalGivesTheSameMerges) {
  std::string order = "abcde";
  do {
    PartTree<std::string> tree(parts);
    for (const char part : order) ASSERT_TRUE(tree.add(part - 'a', {part}, bracket));
    ASSERT_EQ(tree.take_whole(), "((a b) (c (d e)))") << order;
  } while (std::ranges::next_permutation(order).found);
}

TEST(PartTreeDeathTest, OnePartTwiceCannotStandInForAnother) {
  PartTree<std::string> tree(parts);
  for (const char part : {'a', 'b', 'c', 'd'}) ASSERT_TRUE(tree.add(part - 'a', {part}, bracket));
  EXPECT_DEATH(std::ignore = tree.add(3, "d", bracket), "a part came twice");
  EXPECT_DEATH(std::ignore = tree.take_whole(), "a part is missing");
}

}  // namespace
}  // namespace patchcensus
