#include "control/query/query_queue.h"

#include <gmock/gmock.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class QueryQueueTest : public testing::Test, Loop {
 protected:
  [[nodiscard]] Instant now() const override { return now_; }
  void after(Duration /*delay*/, std::function<void()> then) override { due_.push_back(then); }
  void offload(std::function<void()> /*work*/, std::function<void()> /*then*/) override {}

  void settle() {
    while (!due_.empty()) {
      for (const auto& each : std::exchange(due_, {})) each();
    }
  }

  void enter(const std::string& visitor, const std::string& piece, uint64_t cost = 1,
             const std::string& account = "portal") {
    tickets_[piece] =
        queue_.enter({account, visitor}, query_, cost, [=, this] { started_.push_back(piece); });
  }

  void finish(const std::string& piece) {
    tickets_.erase(piece);
    settle();
  }

  bool has_room(const std::string& visitor, const std::string& account = "portal") {
    return queue_.check_room({account, visitor}).has_value();
  }

  Instant now_;
  uint64_t query_ = 0;
  std::vector<std::function<void()>> due_;
  QueryQueue::Limits limits_{.per_second = 100};
  QueryQueue queue_{*this, {1s, 200ms}, [this] { return limits_; }};
  std::vector<std::string> started_;
  std::map<std::string, QueryQueue::Ticket> tickets_;
};

TEST_F(QueryQueueTest, VisitorsTakeTurnsAndAccountsDoNotWaitForEachOther) {
  for (const char* piece : {"a1", "a2", "a3"}) enter("ann", piece);
  enter("bob", "b1");
  enter("", "lender's", 1, "lender");
  settle();
  EXPECT_THAT(started_, ElementsAre("a1", "lender's"));
  for (const char* piece : {"a1", "b1", "a2"}) finish(piece);
  EXPECT_THAT(started_, ElementsAre("a1", "lender's", "b1", "a2", "a3"));
}

TEST_F(QueryQueueTest, ALaterQueryOfTheSameVisitorPassesOneThatHasEnoughPlaces) {
  limits_.room = 8;
  limits_.pieces_of_a_query = 2;
  for (const char* piece : {"a1", "a2", "a3", "a4"}) enter("ann", piece);
  ++query_;
  for (const char* piece : {"b1", "b2", "b3"}) enter("ann", piece);
  settle();
  EXPECT_THAT(started_, ElementsAre("a1", "a2", "b1", "b2"));
  for (const char* piece : {"b1", "a3", "a1"}) finish(piece);
  EXPECT_THAT(started_, ElementsAre("a1", "a2", "b1", "b2", "b3", "a4"));
}

TEST_F(QueryQueueTest, QuickPiecesEarnMoreRoomAndSlowOnesLoseIt) {
  limits_.more_room = 4;
  for (int i = 0; i < 100; ++i) enter("ann", std::to_string(i));
  settle();
  for (int i = 0; i < 40; ++i) finish(std::to_string(i));
  EXPECT_EQ(started_.size(), 43);
  for (int i = 40; i < 60; ++i) {
    now_ += 3s;
    finish(std::to_string(i));
  }
  EXPECT_EQ(started_.size(), 61);
}

TEST_F(QueryQueueTest, APieceThatIsCalledOffNeverStarts) {
  for (const char* visitor : {"ann", "bob", "cy"}) enter(visitor, visitor);
  settle();
  finish("bob");
  finish("ann");
  EXPECT_THAT(started_, ElementsAre("ann", "cy"));
}

TEST_F(QueryQueueTest, ABusyVisitorIsRefusedBeforeTheOthers) {
  limits_.turn = 8;
  enter("robot", "r", 150);
  enter("ann", "a", 5);
  EXPECT_FALSE(has_room("robot"));
  EXPECT_TRUE(has_room("ann"));
  EXPECT_TRUE(has_room("bob"));
  enter("bob", "b", 50);
  EXPECT_FALSE(has_room("cy"));
  EXPECT_TRUE(has_room("", "lender"));
  finish("r");
  EXPECT_TRUE(has_room("robot"));
}

TEST_F(QueryQueueTest, ALongWaitRefusesWhateverTheEstimatesSay) {
  enter("ann", "a");
  enter("bob", "b");
  settle();
  EXPECT_TRUE(has_room("cy"));
  now_ += 2s;
  EXPECT_FALSE(has_room("cy"));
  finish("a");
  EXPECT_TRUE(has_room("cy"));
}

TEST_F(QueryQueueTest, AfterARefusalTheQueueStaysShortUntilTheOverloadHasEnded) {
  enter("ann", "half a second", 50);
  EXPECT_TRUE(has_room("ann"));
  enter("ann", "a second", 100);
  EXPECT_FALSE(has_room("ann"));
  tickets_.erase("a second");
  EXPECT_FALSE(has_room("ann"));
  now_ += 3s;
  EXPECT_TRUE(has_room("ann"));
}

TEST_F(QueryQueueTest, ManyAccountsTogetherCannotFloodTheWorkers) {
  limits_.room = 10;
  for (int i = 0; i < 200; ++i) enter("", std::to_string(i), 1, std::to_string(i));
  settle();
  EXPECT_EQ(started_.size(), 10);
  EXPECT_FALSE(has_room("", "newcomer"));
  finish("0");
  EXPECT_EQ(started_.back(), "10");
}

}  // namespace
}  // namespace patchcensus
