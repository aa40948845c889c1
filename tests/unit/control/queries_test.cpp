#include <gmock/gmock.h>

#include "cluster/underpriced.h"
#include "control_fixture.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

using testing::HasSubstr;

class QueriesTest : public ControlTest {
 protected:
  struct Question {
    std::optional<Result<std::string>> answer;
    std::function<void()> call_off;
    bool is_gathering = false;
    bool has_memory = true;
  };

  QueriesTest() {
    for (const char* name : {"a", "b"}) {
      const Json request = {{"name", name}, {"synth", {{"size", {2000, 2000}}}}};
      finish(node, submit(node, {admin, "", true, request}).value().job.id);
    }
    EXPECT_TRUE(identify(node, "secret"));  // Or the first query may see news, and begin again.
  }

  // Returns once it waits for the workers, if it needs them.
  Question& ask(const std::vector<std::string>& maps) {
    Question& question = questions.emplace_back();
    const Json request = {{"raster", maps}, {"window", {0, 0, 9, 9}}};
    const auto reserve = [&question](uint64_t /*bytes*/) -> Result<> {
      question.is_gathering = true;
      return question.has_memory ? Result<>() : fail(Problem::overloaded, "No memory.");
    };
    question.call_off = node.control.queries.ask(
        {admin, "", [request] { return JobBody{request}; }, checksum(request.dump()), reserve},
        [&question](Result<std::string> answer) { question.answer = std::move(answer); });
    run_until([&] { return question.is_gathering || question.answer; });
    return question;
  }

  HeldOrders::Held next_order() {
    run_until([&] { return !node.runner.orders.empty(); });
    return node.runner.orders.extract(node.runner.orders.begin()).mapped();
  }

  // Returns how many layers it had.
  size_t answer_next_order() {
    const auto [order, done] = next_order();
    Outcome outcome{{{"run", Json::object()}}};
    for (const auto& layer : order.layers)
      outcome.layers.push_back(as_layer({{"of", layer.name}}, 0));
    done(outcome);
    return order.layers.size();
  }

  std::string end_of(const Question& question) {
    run_until([&] { return question.answer.has_value(); });
    return *question.answer ? **question.answer : question.answer->error().message;
  }

  Node& node = add_node();
  std::deque<Question> questions;
};

TEST_F(QueriesTest, APieceGoesOnUntilItsLastAskerHasLeft) {
  const Question& first = ask({"a", "b"});
  const Question& second = ask({"b"});
  run_until([&] { return !node.runner.orders.empty(); });
  first.call_off();
  EXPECT_EQ(node.runner.orders.size(), 1);
  second.call_off();
  EXPECT_EQ(node.runner.orders.size(), 0);
}

TEST_F(QueriesTest, OneAskersLeavingOrLackOfMemoryDoesNotHarmAnother) {
  const Question& leaver = ask({"a", "b"});
  Question& poor = ask({"b", "a"});
  const Question& other = ask({"b"});
  leaver.call_off();
  poor.has_memory = false;
  EXPECT_EQ(answer_next_order(), 2);
  EXPECT_EQ(end_of(poor), "No memory.");
  EXPECT_THAT(end_of(other), HasSubstr(R"([{"layer":"b","of":"b"}])"));
}

TEST_F(QueriesTest, WhoeverWantedOnlyAPartOfAFailedPieceGetsOneOfTheirOwn) {
  const Question& both = ask({"a", "b"});
  const Question& one = ask({"b"});
  next_order().done(fail(Problem::bad_input, "Too long."));
  EXPECT_EQ(end_of(both), "Too long.");
  EXPECT_EQ(answer_next_order(), 1);
  EXPECT_THAT(end_of(one), HasSubstr(R"("of":"b")"));
}

TEST_F(QueriesTest, ASmallPieceThatOutrunsItsPriceStartsAgainAsALargeOneForAllItsAskers) {
  const Question& both = ask({"a", "b"});
  const Question& one = ask({"b"});
  const auto [order, done] = next_order();
  EXPECT_TRUE(order.urgent);
  done(fail(underpriced()));
  run_until([&] { return !node.runner.orders.empty(); });
  EXPECT_FALSE(node.runner.orders.begin()->second.order.urgent);
  EXPECT_EQ(answer_next_order(), 2);
  EXPECT_THAT(end_of(both), HasSubstr(R"({"layer":"a","of":"a"},{"layer":"b","of":"b"})"));
  EXPECT_THAT(end_of(one), HasSubstr(R"([{"layer":"b","of":"b"}])"));
}

TEST_F(QueriesTest, ARememberedAnswerWaitsForTheLedger) {
  const Question& first = ask({"a", "b"});
  answer_next_order();
  end_of(first);
  ASSERT_TRUE(etcd.transact({.removals = {keys::maps + "a"}}));
  EXPECT_THAT(end_of(ask({"a", "b"})), HasSubstr("no map"));
  EXPECT_THAT(end_of(ask({"b"})), HasSubstr(R"("reused_layers":1)"));
  ASSERT_TRUE(etcd.transact({.removals = {keys::tokens + admin.token_hash}}));
  EXPECT_THAT(end_of(ask({"b"})), HasSubstr("revoked"));
}

TEST_F(QueriesTest, AQueryThatHasCrashedWorkersIsNotSentToThemAgain) {
  const Question& first = ask({"a"});
  next_order().done(fail(Problem::failed, "The task crashed the workers that took it."));
  EXPECT_THAT(end_of(first), HasSubstr("crashed"));
  EXPECT_THAT(end_of(ask({"a"})), HasSubstr("crashed"));
  ask({"b"});
  EXPECT_EQ(answer_next_order(), 1);
}

}  // namespace
}  // namespace patchcensus
