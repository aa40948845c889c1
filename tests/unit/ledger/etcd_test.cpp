#include "ledger/etcd.h"

#include <gmock/gmock.h>

#include "support/etcd_server.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::Field;
using namespace std::string_literals;

auto key_is(const std::string& key) {
  return Field(&Entry::key, key);
}

class EtcdTest : public testing::Test {
 protected:
  Answer must(const Transaction& transaction) { return etcd.transact(transaction).value(); }

  EtcdServer server;
  Etcd etcd = server.patient_client();
};

TEST_F(EtcdTest, OnlyOneOfTwoWritersWhoSawTheSameRevisionWins) {
  const auto claim = [](const std::string& who, Revision seen) {
    return Transaction{
        .conditions = {{"job", seen}}, .puts = {{"job", who}}, .reads_otherwise = {{"job"}}};
  };
  const Answer first = must(claim("ann", absent));
  const Answer second = must(claim("bob", absent));
  EXPECT_TRUE(first.held);
  ASSERT_FALSE(second.held);
  EXPECT_THAT(second.found, ElementsAre(ElementsAre(Field(&Entry::value, "ann"))));
  EXPECT_EQ(second.found[0][0].revision, first.revision);

  EXPECT_TRUE(must(claim("bob", first.revision)).held);
  EXPECT_FALSE(must(claim("eve", first.revision)).held);
  EXPECT_EQ(etcd.get("job").value()->created, first.revision);
}

TEST_F(EtcdTest, ReadsSeeTheWritesOfTheirOwnTransaction) {
  must({.puts = {{"a/1", "x"}, {"a/2", "x"}, {"a0", "x"}}});
  const Answer answer =
      must({.puts = {{"a/3", "x"}}, .removals = {"a/1"}, .reads = {{"a/", true}, {"a/1"}}});
  EXPECT_THAT(answer.found, ElementsAre(ElementsAre(key_is("a/2"), key_is("a/3")), ElementsAre()));
}

TEST_F(EtcdTest, APrefixCanBeReadByPageOrByAge) {
  const Revision first = must({.puts = {{"a/1", ""}, {"a/2", ""}, {"a/4", ""}}}).revision;
  must({.puts = {{"a/3", ""}}});
  const Answer answer = must({.reads = {{.key = "a/", .prefix = true, .after = "a/1", .limit = 2},
                                        {.key = "a/", .prefix = true, .written_after = first}}});
  EXPECT_THAT(answer.found[0], ElementsAre(key_is("a/2"), key_is("a/3")));
  EXPECT_THAT(answer.found[1], ElementsAre(key_is("a/3")));
  EXPECT_EQ(answer.counts[1], 4);
}

TEST_F(EtcdTest, AnyBytesComeBackUnchanged) {
  for (const std::string& value :
       {""s, "\0"s, "\xff\0"s, "\0\0\0"s, std::string(500'000, '\x80')}) {
    must({.puts = {{"\xff\xff", value}}});
    EXPECT_THAT(etcd.list("\xff").value(), ElementsAre(Field(&Entry::value, value)));
  }
}

TEST_F(EtcdTest, AReadPassesOverADeadMember) {
  Etcd two({{"http://127.0.0.1:1", {}}, server.gateway()}, 0);
  EXPECT_TRUE(two.get("anything").has_value());
  EXPECT_TRUE(two.transact({.puts = {{"a", "x"}}}).has_value());
}

TEST_F(EtcdTest, AnUnansweredWriteIsNotSentAgain) {
  EtcdServer spare;
  Etcd two({server.gateway(), spare.gateway()}, 0);
  server.freeze();
  const auto answer = two.transact({.puts = {{"a", "x"}}});
  ASSERT_FALSE(answer.has_value());
  EXPECT_EQ(answer.error().problem, Problem::unavailable);
  EXPECT_EQ(two.get("a").value(), std::nullopt);
}

TEST_F(EtcdTest, ALongListIsOfOneMomentWhateverChangesBetweenItsPages) {
  struct Busy final : KeyValue {
    explicit Busy(KeyValue& ledger) : inner(ledger) {}
    Result<Answer> transact(const Transaction& transaction) override {
      ++calls;
      const auto key = [&](int number) { return fmt::format("a/{}", number + calls); };
      TRY(inner.transact({.puts = {{key(1000), "again"}, {key(100), "new"}, {key(2200), "again"}},
                          .removals = {key(1100), key(2100)}}));
      return inner.transact(transaction);
    }
    KeyValue& inner;
    int calls = 0;
  } busy(etcd);
  for (int first = 1000; first < 2300; first += 100) {
    Transaction filling;
    for (int i = first; i < first + 100; ++i)
      filling.puts.push_back({fmt::format("a/{}", i), "old"});
    must(filling);
  }
  const auto listed = busy.list("a/").value();
  EXPECT_EQ(busy.calls, 4);
  EXPECT_EQ(listed, must({.reads = {{"a/", true}}}).found.front());
}

}  // namespace
}  // namespace patchcensus
