#include "ledger/witness.h"

#include <gmock/gmock.h>
#include <thread>

#include "ledger/etcd.h"
#include "ledger/witnessed.h"
#include "support/etcd_server.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
constexpr auto none = std::nullopt;

class WitnessTest : public testing::Test {
 protected:
  Marks marks_for_a_newcomer() {
    Witness newcomer(store, "cluster", 3);
    EXPECT_TRUE(newcomer.refresh());
    return newcomer.marks();
  }

  ScratchFolder folder;
  std::shared_ptr<Store> store = open_store({folder.path()}).value();
  Witness ann{store, "cluster", 3};
  Witness bob{store, "cluster", 3};
};

TEST_F(WitnessTest, EachNodesMarkIsTheHighestThatAnybodyRecorded) {
  ASSERT_TRUE(ann.record({LogPosition{2, 90}, LogPosition{2, 100}, none}));
  ASSERT_TRUE(bob.record({LogPosition{3, 80}, LogPosition{2, 9}, none}));
  EXPECT_THAT(marks_for_a_newcomer(), ElementsAre(LogPosition{3, 80}, LogPosition{2, 100}, none));
}

TEST_F(WitnessTest, ANodeThatStepsBackInSeesThatAnotherGoesOnAlone) {
  ASSERT_TRUE(ann.record(Marks(3, LogPosition{2, 9})) && bob.refresh() && bob.stand_aside(1));
  ASSERT_TRUE(ann.announce_going_alone(0, "first") && ann.announce_going_alone(0, "second"));
  ASSERT_TRUE(ann.withdraw_going_alone(0, "second") && ann.tidy() && ann.tidy());
  ASSERT_TRUE(bob.step_back_in(1));
  EXPECT_TRUE(bob.is_going_alone(0));

  ASSERT_TRUE(ann.record(Marks(3, LogPosition{terms_per_generation, 10})) && bob.refresh());
  EXPECT_FALSE(bob.is_going_alone(0));
}

TEST_F(WitnessTest, TidyingLosesNoMark) {
  ASSERT_TRUE(store->put("ledger/cluster/held_9.9_9.9_9.9.0123.tmp", ""));
  for (uint64_t index = 1; index <= 20; ++index) {
    ASSERT_TRUE(ann.record({LogPosition{1, index}, none, none}));
    ASSERT_TRUE(bob.record({none, LogPosition{1, index}, LogPosition{}}));
  }
  ASSERT_TRUE(ann.tidy());
  ASSERT_TRUE(ann.tidy());
  EXPECT_EQ(store->list("ledger/").value().size(), 22) << "a young draft stays";
  ASSERT_TRUE(ann.tidy(std::chrono::hours(1), /*drafts_last=*/{}));
  ASSERT_TRUE(ann.tidy());
  EXPECT_EQ(store->list("ledger/").value().size(), 21);
  ASSERT_TRUE(ann.record(Marks(3)));
  ASSERT_TRUE(ann.tidy());
  ASSERT_TRUE(ann.tidy());
  EXPECT_EQ(store->list("ledger/").value().size(), 1);
  EXPECT_THAT(marks_for_a_newcomer(),
              ElementsAre(LogPosition{1, 20}, LogPosition{1, 20}, LogPosition{}));
}

TEST_F(WitnessTest, ATermThatAnUnnotedSkipLedToIsNeverMarked) {
  ASSERT_TRUE(ann.record({LogPosition{2, 9}, LogPosition{2, 9}, LogPosition{2, 9}}));
  const LogPosition near{20, 30};
  const LogPosition unnoted{ann.known_terms().unnoted_skip() + 1, 30};
  EXPECT_THAT(ann.markable({near, unnoted, none}), ElementsAre(near, none, none));

  const LogPosition noted{700, 30};
  ASSERT_TRUE(ann.note_skip(noted.term - 1));
  EXPECT_THAT(ann.markable({noted, unnoted, none}), ElementsAre(noted, none, none));
  ASSERT_TRUE(ann.record({noted, none, none}));
  EXPECT_THAT(ann.markable({noted, unnoted, noted}), ElementsAre(noted, none, noted));
}

TEST_F(WitnessTest, TidyingKeepsOnlyTheHighestSkip) {
  ASSERT_TRUE(ann.note_skip(1'350) && bob.note_skip(900));
  ASSERT_TRUE(bob.tidy() && bob.tidy());
  EXPECT_EQ(bob.known_terms().skipped, 1'350);
  EXPECT_THAT(store->list("ledger/").value(),
              ElementsAre(testing::Field(&ObjectInfo::key, "ledger/cluster/skip_1350")));
}

class SlowToRemove final : public Store {
 public:
  explicit SlowToRemove(Store& inner) : inner_(inner) {}

  Result<> put(const std::string& key, std::string_view bytes) override {
    return inner_.put(key, bytes);
  }
  Result<std::string> get(const std::string& key) override { return inner_.get(key); }
  Result<> remove(const std::string& key) override {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    return inner_.remove(key);
  }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return inner_.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return inner_.list_folders(folder);
  }

 private:
  Store& inner_;
};

TEST_F(WitnessTest, ABacklogOnASlowStoreDoesNotKeepANodeFromLookingAgain) {
  for (uint64_t index = 1; index <= 100; ++index)
    ASSERT_TRUE(ann.record({LogPosition{1, index}, none, none}));
  Witness survivor(std::make_shared<SlowToRemove>(*store), "cluster", 3);
  const auto budget = std::chrono::milliseconds(250);
  ASSERT_TRUE(survivor.tidy(budget));
  ASSERT_TRUE(survivor.tidy(budget));
  EXPECT_GE(store->list("ledger/").value().size(), 100 - 8 * 3);

  ASSERT_TRUE(ann.stand_aside(0));
  ASSERT_TRUE(survivor.tidy(budget));
  EXPECT_TRUE(survivor.stands_aside(0));
  ASSERT_TRUE(survivor.tidy());
  EXPECT_EQ(store->list("ledger/").value().size(), 2);
}

TEST_F(WitnessTest, ANodeStandsAsideUntilItsMarkRisesOrItStepsBackIn) {
  const auto bob_sees_it = [&] { return bob.refresh() && bob.stands_aside(0); };
  ASSERT_TRUE(ann.record({LogPosition{1, 5}, none, none}));
  ASSERT_TRUE(ann.stand_aside(0));
  EXPECT_TRUE(bob_sees_it());
  ASSERT_TRUE(ann.step_back_in(0));
  EXPECT_FALSE(bob_sees_it());
  ASSERT_TRUE(ann.refresh());
  ASSERT_TRUE(ann.stand_aside(0));
  ASSERT_TRUE(ann.record({LogPosition{1, 6}, none, none}));
  EXPECT_FALSE(bob_sees_it());
}

TEST_F(WitnessTest, MarksThatAreOnlyRememberedAreNotListed) {
  const Marks marks{LogPosition{1, 6}, LogPosition{1, 5}, none};
  ASSERT_TRUE(ann.record(marks));
  EXPECT_EQ(bob.lists(name_of({LogPosition{1, 4}, none, none})), true);
  EXPECT_EQ(bob.lists(name_of({none, LogPosition{1, 6}, none})), false);
  std::filesystem::remove_all(folder.path() / "ledger");
  EXPECT_EQ(bob.lists(name_of(marks)), false);
}

// One real member stands for the two that are up.
TEST_F(WitnessTest, WithAMemberAwayAnAnswerComesOnlyAfterItsMark) {
  EtcdServer server;
  Etcd etcd = server.patient_client();
  Witnessed witnessed(etcd, {server.gateway(), server.gateway(), {"http://127.0.0.1:1", {}}}, ann);
  for (int write = 0; write < 20; ++write) {
    witnessed.transact({.puts = {{"job", "pending"}}}).value();
    const Marks marks = marks_for_a_newcomer();
    const LogPosition written = server.gateway().status().value().applied;
    EXPECT_THAT(marks, ElementsAre(written, written, none));
  }
}

TEST_F(WitnessTest, WithoutTheStoreAWriteNeedsEveryMember) {
  EtcdServer server;
  Etcd etcd = server.patient_client();
  std::filesystem::remove_all(folder.path());
  Witnessed whole(etcd, {server.gateway(), server.gateway(), server.gateway()}, ann);
  EXPECT_TRUE(whole.transact({.puts = {{"job", "pending"}}}).has_value());
  Witnessed short_of_one(etcd, {server.gateway(), server.gateway(), {"http://127.0.0.1:1", {}}},
                         bob);
  EXPECT_THAT(short_of_one.get("job").error().message, testing::HasSubstr("store"));
}

TEST_F(WitnessTest, AChangeIsMarkedBeforeItIsConfirmedThoughEveryMemberHasIt) {
  EtcdServer server;
  Etcd etcd = server.patient_client();
  Witnessed whole(etcd, {server.gateway(), server.gateway(), server.gateway()}, ann);
  whole.transact({.puts = {{"job", "pending"}}}).value();
  ASSERT_TRUE(whole.wait_until_marked(whole.begin_marking()));
  EXPECT_GE(std::ranges::count(marks_for_a_newcomer(), server.gateway().status()->applied), 2);

  const std::filesystem::path away = folder.path() / "ledger";
  std::filesystem::remove_all(away);
  ASSERT_TRUE(store->put("ledger", "A file, so that nothing can be put below it."));
  whole.transact({.puts = {{"job", "done"}}}).value();
  EXPECT_FALSE(whole.wait_until_marked(whole.begin_marking()));
}

TEST_F(WitnessTest, ALedgerSeesAtOnceThatAnotherHasTakenOver) {
  EtcdServer server;
  Etcd etcd = server.patient_client();
  Witnessed former(etcd, {server.gateway(), server.gateway(), server.gateway()}, ann);
  EXPECT_TRUE(former.check_ownership(0));
  ASSERT_TRUE(bob.record(Marks(3, LogPosition{terms_per_generation, 1})));
  EXPECT_FALSE(former.check_ownership(0));
}

}  // namespace
}  // namespace patchcensus
