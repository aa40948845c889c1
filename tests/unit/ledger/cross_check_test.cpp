// Three unconnected servers stand for three members, so that a test can make them differ.
#include "ledger/cross_check.h"

#include <gtest/gtest.h>

#include "ledger/comparison.h"
#include "ledger/etcd.h"
#include "support/etcd_server.h"

namespace patchcensus {
namespace {

class CrossChecked : public testing::Test {
 protected:
  void put(std::initializer_list<size_t> on, const std::string& key) {
    for (const size_t member : on) {
      ASSERT_TRUE(Etcd({members[member]}, 0).transact({.puts = {{key, "x"}}}));
    }
  }

  std::array<EtcdServer, 3> servers;
  std::vector<EtcdGateway> members{servers[0].gateway(), servers[1].gateway(),
                                   servers[2].gateway()};
  Etcd etcd{members, 0};
};

TEST_F(CrossChecked, AMemberThatSkippedAWriteIsNotBelieved) {
  put({0, 1, 2}, "token");
  EXPECT_TRUE(compare_members(members).all_agree());
  put({1, 2}, "job");
  EXPECT_TRUE(etcd.get("job").value().has_value());
  EXPECT_TRUE(etcd.take_damage_seen());
  const Comparison comparison = compare_members(members);
  EXPECT_FALSE(comparison.is_in_majority(0));
  EXPECT_TRUE(comparison.is_in_majority(1));
}

TEST_F(CrossChecked, TwoThatDisagreeGiveNoAnswer) {
  put({0}, "jpb");
  put({1}, "job");
  servers[2].kill();
  EXPECT_EQ(etcd.get("job").error().problem, Problem::unavailable);
  EXPECT_FALSE(etcd.get("other").value().has_value());
}

// Each server stands for several members here.
TEST_F(CrossChecked, TwoOfFiveThatMissedAWriteAreNotBelieved) {
  put({1}, "job");
  Etcd five({members[0], members[0], members[1], members[1], members[1]}, 0);
  EXPECT_TRUE(five.get("job").value().has_value());
  EXPECT_TRUE(five.take_damage_seen());
}

TEST_F(CrossChecked, ThreeOfFiveAreEnough) {
  servers[1].kill();
  Etcd five({members[0], members[1], members[0], members[1], members[0]}, 0);
  EXPECT_TRUE(five.transact({.puts = {{"job", "x"}}}));
  EXPECT_TRUE(five.get("job").value().has_value());
}

TEST_F(CrossChecked, AMemberToWhichTwoNamesLeadDoesNotConfirmItself) {
  put({1, 2}, "job");
  const auto named = [&](size_t server, const char* name) {
    return EtcdGateway(members[server].url(), {}, "", name);
  };
  EXPECT_FALSE(Etcd({named(0, "a"), named(0, "b"), named(2, "c")}, 0).get("job"));
  EXPECT_TRUE(Etcd({named(1, "a"), named(1, "b"), named(2, "c")}, 0).get("job").value());
}

TEST_F(CrossChecked, AWriteThatOnlyOneMemberMadeIsNotAcknowledged) {
  EXPECT_FALSE(etcd.transact({.puts = {{"job", "x"}}}));
}

TEST_F(CrossChecked, NorIsARefusalThatOnlyOneMemberMade) {
  put({0}, "job");
  put({1, 2}, "other");
  EXPECT_FALSE(etcd.transact({.conditions = {{"job", absent}}, .puts = {{"ended", "x"}}}));
}

}  // namespace
}  // namespace patchcensus
