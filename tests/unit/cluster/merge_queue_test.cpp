#include "cluster/merge_queue.h"

#include <gtest/gtest.h>
#include <map>

namespace patchcensus {
namespace {

class MergeQueueTest : public testing::Test {
 protected:
  void enter(char name, uint64_t answer_bytes) {
    queue.enter(answer_bytes, [this, name](MergeQueue::Leave leave) {
      begun += name;
      leaves[name] = std::move(leave);
    });
  }

  MergeQueue queue{/*room_bytes=*/64'000, /*task_bytes=*/96'000};
  std::string begun;
  std::map<char, MergeQueue::Leave> leaves;
};

TEST_F(MergeQueueTest, LargeMergesWaitInOrderAndSmallOnesPass) {
  for (const char name : {'a', 'b', 'c', 'd'}) enter(name, 1000);
  enter('s', 10);
  EXPECT_EQ(begun, "abs");
  leaves['b']();
  leaves['b']();  // One that hung, and then ended after all.
  EXPECT_EQ(begun, "absc");
}

TEST_F(MergeQueueTest, AMergeThatIsLargerThanTheRoomRunsAlone) {
  enter('a', 1000);
  enter('b', 1'000'000);
  enter('c', 1000);
  leaves['a']();
  EXPECT_EQ(begun, "ab");
  leaves['b']();
  EXPECT_EQ(begun, "abc");
}

}  // namespace
}  // namespace patchcensus
