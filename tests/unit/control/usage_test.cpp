#include "ledger/keys.h"
#include "unit/control/control_fixture.h"

namespace patchcensus {
namespace {

class UsageTest : public ControlTest {
 protected:
  void write(const std::vector<Node*>& writers) {
    size_t ended = 0;
    for (Node* node : writers) node->control.context.usage.write_now([&] { ++ended; });
    run_until([&] { return ended == writers.size(); });
  }

  UsedByUser read(Node& node, const char* first = "1970-01-01", const char* last = "9999-12-31") {
    return await<UsedByUser>(
               [&](auto reply) { node.control.context.usage.read(first, last, reply); })
        .value();
  }

  // A busy machine can make any one write time out.
  UsedByUser once_written(const std::vector<Node*>& writers, const std::string& user) {
    for (Node* node : writers) node->control.context.usage.count(user, {.jobs = 1});
    for (int tries = 0; tries < 100 && read(*writers[0])[user].jobs < writers.size(); ++tries)
      write(writers);
    return read(*writers[0]);
  }
};

TEST_F(UsageTest, NodesThatWriteAtOnceOrHearNoAnswerCountEverythingOnce) {
  const std::vector<Node*> both{&add_node(), &add_node()};
  for (int round = 0; round < 10; ++round) {
    for (Node* node : both) node->control.context.usage.count("ann", {.queries = 1});
    both[round % 2]->line.answers_to_lose = 1;
    write(both);
  }
  EXPECT_EQ(once_written(both, "ann").at("ann").queries, 20U);
}

TEST_F(UsageTest, ADayNamesOnlySoManyUsersAndLosesNoCount) {
  Node& node = add_node();
  for (size_t user = 0; user < Usage::most_users_a_day + 7; ++user)
    node.control.context.usage.count(std::to_string(user), {.queries = 1});
  const UsedByUser users = once_written({&node}, "0");
  EXPECT_EQ(users.size(), Usage::most_users_a_day + 1);
  EXPECT_EQ(users.at(Usage::further_users).queries, 7U);
}

TEST_F(UsageTest, ANewDayTakesThePlaceOfTheOldest) {
  constexpr int64_t day_ms = 86'400'000;
  Node& node = add_node();
  Transaction earlier;
  for (int64_t day = 0; day < int64_t{Usage::most_days}; ++day) {
    earlier.puts.push_back({keys::usage + Usage::day_of(day * day_ms),
                            encode_record(UsageRecord{{{"ann", {.queries = 1}}}})});
  }
  run_until([&] { return etcd.transact(earlier).has_value(); });
  EXPECT_EQ(once_written({&node}, "bob").at("ann").queries, Usage::most_days - 1);
  EXPECT_EQ(read(node, "1970-01-01", "1970-01-31").at("ann").queries, 30U);
  EXPECT_EQ(read(node, "1970-02-10", "1970-02-28").at("ann").queries, 19U);
}

}  // namespace
}  // namespace patchcensus
