#include "ledger/mirror.h"

#include <gtest/gtest.h>

#include <random>

#include "ledger/etcd.h"
#include "ledger/keys.h"
#include "support/etcd_server.h"

namespace patchcensus {
namespace {

Transaction putting(const std::string& name, const std::string& owner = "ann") {
  return {.puts = {{keys::maps + name, encode_record(MapRecord{name, owner})}}};
}

Transaction removing(const std::string& name) {
  Transaction transaction;
  remove_live(transaction, keys::maps + name);
  return transaction;
}

class MirrorTest : public testing::Test {
 protected:
  Answer commit(const Transaction& transaction) { return etcd.transact(transaction).value(); }
  void commit_here(const Transaction& transaction) {
    mirror.take_own_write(transaction, commit(transaction));
  }
  Answer ask() { return commit({.reads = {mirror.next_poll()}}); }
  void catch_up() {
    while (!mirror.take_poll(ask())) ++fresh_starts;
  }

  std::map<std::string, std::string> owners() const {
    std::map<std::string, std::string> found;
    for (const auto& [name, map] : mirror.records().maps) found[name] = map.record.owner;
    return found;
  }

  EtcdServer server;
  Etcd etcd = server.patient_client();
  Mirror mirror;
  int fresh_starts = 0;
};

TEST_F(MirrorTest, APollCarriesOnlyWhatChanged) {
  for (int i = 0; i < 20; ++i) commit(putting(std::to_string(i)));
  catch_up();
  EXPECT_TRUE(ask().found.front().empty());

  commit(removing("3"));
  commit(putting("new"));
  EXPECT_EQ(ask().found.front().size(), 2);
  catch_up();
  EXPECT_EQ(owners().size(), 20);
  EXPECT_FALSE(owners().contains("3"));
  EXPECT_EQ(fresh_starts, 0);
}

TEST_F(MirrorTest, ARemovalWhoseNoteWasLostIsNoticedByTheCount) {
  commit(putting("a"));
  catch_up();
  commit({.removals = {keys::maps + "a"}});
  commit(putting("b"));
  catch_up();
  EXPECT_EQ(owners(), (decltype(owners()){{"b", "ann"}}));
  EXPECT_EQ(fresh_starts, 1);
}

TEST_F(MirrorTest, AnOlderPollDoesNotUndoOurOwnWrites) {
  commit(putting("ended"));
  const Answer slow = ask();
  commit_here(removing("ended"));
  commit_here(putting("submitted"));
  ASSERT_TRUE(mirror.take_poll(slow));
  EXPECT_EQ(owners(), (decltype(owners()){{"submitted", "ann"}}));
}

TEST_F(MirrorTest, NothingIsKeptOfAnotherGenerationThoughRevisionsAndCountsAgree) {
  commit(putting("a"));
  Answer former = ask();
  former.generation = 7;
  former.found.front().front().value = putting("a", "eve").puts.front().value;
  ASSERT_TRUE(mirror.take_poll(former));
  catch_up();
  mirror.take_own_write(putting("late"), {.revision = former.revision + 1, .generation = 7});
  EXPECT_EQ(owners(), (decltype(owners()){{"a", "ann"}}));
}

TEST_F(MirrorTest, ARecordThatCannotBeReadIsSetAsideByName) {
  commit({.puts = {{keys::maps + "a", "rubbish"}}});
  catch_up();
  EXPECT_TRUE(owners().empty());
  EXPECT_TRUE(mirror.records().undecodable.contains(keys::maps + "a"));
}

TEST_F(MirrorTest, WithManyMapsMostPollsLeaveThemOutAndStillMissNoChange) {
  std::map<std::string, std::string> truth;
  Transaction many;
  for (int i = 0; i < 400; ++i) {
    many.puts.push_back(putting(std::to_string(i)).puts.front());
    truth[std::to_string(i)] = "ann";
  }
  commit(with_note_of_names(many).value());
  std::mt19937 dice(3);
  std::set<std::string> uploads;
  int short_polls = 0;
  int whole_polls = 0;
  for (int step = 0; step < 300; ++step) {
    const std::string name = std::to_string(dice() % 500);
    Transaction change;
    if (const auto what = dice() % 20; what == 0) {
      change = putting(name, truth[name] = std::to_string(step));
    } else if (what == 1) {
      change = removing(name);
      truth.erase(name);
    } else if (what < 10 && !uploads.empty()) {
      remove_live(change, keys::uploads + uploads.extract(uploads.begin()).value());
    } else {
      change.puts = {{keys::uploads + *uploads.insert(name).first, encode_record(UploadRecord())}};
    }
    const Answer written = commit(with_note_of_names(change).value_or(change));
    if (dice() % 2 == 0) mirror.take_own_write(change, written);
    for (bool is_current = false; !is_current;) {
      const std::vector<Read> reads = mirror.short_poll();
      ++(reads.empty() ? whole_polls : short_polls);
      is_current = mirror.take_poll(reads.empty() ? ask() : commit({.reads = reads}));
    }
    ASSERT_EQ(owners(), truth) << step;
    ASSERT_EQ(mirror.records().uploads.size(), uploads.size()) << step;
  }
  EXPECT_GT(short_polls, 3 * whole_polls);
}

TEST_F(MirrorTest, AnyMixOfWritersAndSlowPollsEndsEqualToTheLedger) {
  std::mt19937 dice(7);
  std::map<std::string, std::string> truth;
  for (int round = 0; round < 60; ++round) {
    const Answer slow = ask();
    for (int step = 0; step < 4; ++step) {
      const std::string name = std::to_string(dice() % 5);
      const bool removes = dice() % 2 == 0;
      removes ? void(truth.erase(name)) : void(truth[name] = std::to_string(dice()));
      const Transaction write = removes ? removing(name) : putting(name, truth[name]);
      dice() % 2 == 0 ? commit_here(write) : void(commit(write));
    }
    std::ignore = mirror.take_poll(slow);
    if (dice() % 2 == 0) continue;
    catch_up();
    ASSERT_EQ(owners(), truth) << "round " << round;
  }
}

}  // namespace
}  // namespace patchcensus
