#include "control/batcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace patchcensus {
namespace {

using testing::ElementsAre;

// The ledger is busy with as many batches as it may have, so what a test sends has to wait.
class BatcherTest : public testing::Test {
 protected:
  struct Sent {
    Transaction transaction;
    Batcher::OnAnswer answer;
  };

  BatcherTest() {
    for (size_t i = 0; i < Batcher::batches_at_once; ++i) batcher.transact({}, [](const auto&) {});
  }

  static Batcher::Send into(std::deque<Sent>& sent) {
    return [&sent](Transaction transaction, Batcher::OnAnswer answer) {
      sent.push_back({std::move(transaction), std::move(answer)});
    };
  }

  void send(Transaction transaction) {
    batcher.transact(std::move(transaction), [this](auto answer) { answers.push_back(answer); });
  }

  Sent next_batch() {
    batches.at(freed++).answer(Answer{.held = true});
    return batches.back();
  }

  std::deque<Sent> batches;
  std::deque<Sent> again;
  size_t freed = 0;
  std::vector<Result<Answer>> answers;
  Batcher batcher{into(batches), into(again)};
};

TEST_F(BatcherTest, EachReaderGetsItsOwnPartOfTheAnswer) {
  send({.reads = {{"a"}, {"b"}}});
  send({.reads = {{"c"}}});
  next_batch().answer(Answer{true, 7, {{{"a"}}, {}, {{"c"}}}, {1, 0, 1}});
  EXPECT_THAT(answers.at(0)->counts, ElementsAre(1, 0));
  EXPECT_THAT(answers.at(1)->found, ElementsAre(ElementsAre(Entry{"c"})));
}

TEST_F(BatcherTest, WhatDependsOnAnEarlierWriteWaitsForTheNextBatch) {
  send({.puts = {{"a", "1"}}});
  send({.conditions = {{"a", absent}}, .puts = {{"b", "2"}}});
  send({.removals = {"a"}});
  send({.puts = {{"c", "3"}}});
  const Transaction first = next_batch().transaction;
  ASSERT_EQ(first.puts.size(), 2);
  EXPECT_EQ(first.puts[1].key, "c");
  EXPECT_TRUE(first.removals.empty());
  EXPECT_THAT(next_batch().transaction.removals, ElementsAre("a"));
}

TEST_F(BatcherTest, LargeTransactionsDoNotMakeABatchThatEtcdWouldRefuse) {
  for (const char* key : {"a", "b", "c"}) send({.puts = {{key, std::string(200'000, 'x')}}});
  for (int i = 0; i < 2; ++i) send({.conditions = std::vector<Condition>(300)});
  EXPECT_EQ(next_batch().transaction.puts.size(), 2);
  EXPECT_EQ(next_batch().transaction.conditions.size(), 300);
}

TEST_F(BatcherTest, OneFailedConditionRefusesNobodyElse) {
  send({.conditions = {{"a", 1}}, .puts = {{"a", "1"}}});
  send({.conditions = {{"b", absent}}, .puts = {{"b", "2"}}, .reads_otherwise = {{"why"}}});
  send({.conditions = {{"c", absent}}, .puts = {{"c", "3"}}});
  const Entry why{"why", "", 3};
  next_batch().answer(Answer{false, 7, {{why}, {{"a", "", 1}}, {{"b", "", 5}}, {}}, {1, 1, 1, 0}});
  ASSERT_EQ(answers.size(), 1);
  EXPECT_FALSE(answers[0]->held);
  EXPECT_THAT(answers[0]->found, ElementsAre(ElementsAre(why)));

  ASSERT_EQ(again.size(), 1);
  ASSERT_EQ(again[0].transaction.puts.size(), 2);
  EXPECT_EQ(again[0].transaction.puts[1].key, "c");
  again[0].answer(Answer{.held = true, .revision = 8});
  EXPECT_TRUE(answers.at(1)->held && answers.at(2)->held);
}

TEST_F(BatcherTest, AnUnknownOutcomeIsEverybodysAndNothingIsSentAgain) {
  send({.puts = {{"a", "1"}}});
  send({.puts = {{"b", "2"}}});
  next_batch().answer(fail(Problem::unavailable, "The answer was lost."));
  EXPECT_FALSE(answers.at(0) || answers.at(1));
  EXPECT_TRUE(again.empty());
}

}  // namespace
}  // namespace patchcensus
