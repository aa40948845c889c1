// A check of the store, in steps, beside a store and a ledger that change or fail.
#include "control/check/store_check.h"

#include "control/proof/store_place.h"
#include "control/result_file.h"
#include "control/store_layout.h"
#include "ledger/keys.h"
#include "store/cluster_store.h"
#include "store/memory_store.h"
#include "unit/control/control_fixture.h"

namespace patchcensus {
namespace {

using Ids = std::vector<std::string>;

// A bucket in memory that answers a read of some keys with an error.
class FaultyBucket final : public Store {
 public:
  Result<> put(const std::string& key, std::string_view bytes) override {
    return objects.put(key, bytes);
  }
  Result<std::string> get(const std::string& key) override {
    return faults.contains(key) ? fail(faults.at(key), "No.") : objects.get(key);
  }
  Result<> remove(const std::string& key) override { return objects.remove(key); }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return objects.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return objects.list_folders(folder);
  }

  MemoryStore objects;
  std::map<std::string, Problem> faults;
};

class StoreCheckTest : public ControlTest {
 protected:
  StoreCheckTest() { EXPECT_TRUE(claim_store(bucket, "the bucket", "ours")); }

  static std::string id(int job) { return fmt::format("{:04}", job); }
  static std::string head(int job) { return result_key(result_folder(id(job), "a")); }

  void add_results(int count) {
    Transaction all{.puts = {{keys::clock, encode_record(ClockRecord{1})}}};
    for (int job = 0; job < count; ++job) {
      const JobRecord done{.id = id(job), .state = JobState::done, .attempt = "a"};
      all.puts.push_back({keys::ended + done.id, encode_record(done)});
      ASSERT_TRUE(write_result(bucket, result_folder(done.id, "a"), {"{}"}));
    }
    ASSERT_TRUE(etcd.transact(all));
  }
  Result<> step(size_t objects = SIZE_MAX) {
    return check.step(etcd, bucket, {.objects = objects});
  }
  Ids losses() const {
    Ids ids;
    for (const Loss& loss : check.losses()) ids.push_back(loss.id());
    return ids;
  }

  FaultyBucket bucket;
  StoreCheck check{"here"};
};

TEST_F(StoreCheckTest, SmallStepsReachEveryPageOfResults) {
  add_results(700);
  for (const int job : {511, 512, 699}) bucket.objects.contents.erase(head(job));
  while (!check.has_read_all()) ASSERT_TRUE(step(50));
  EXPECT_EQ(losses(),
            (Ids{"missing/" + head(511), "missing/" + head(512), "missing/" + head(699)}));
}

TEST_F(StoreCheckTest, WhatIsCollectedDuringTheCheckIsNoLoss) {
  add_results(3);
  ASSERT_TRUE(step(1));
  ASSERT_TRUE(etcd.transact({.removals = {keys::ended + id(1)}}));
  for (const int job : {1, 2}) bucket.objects.contents.erase(head(job));
  ASSERT_TRUE(step());
  EXPECT_EQ(losses(), Ids{"missing/" + head(2)});
}

TEST_F(StoreCheckTest, TheRestOfWhatWasCollectedIsNotAskedFor) {
  add_results(1);
  const std::string folder = result_folder(id(0), "a");
  StoredOutput table{"patches", OutputKind::table, folder};
  for (int part = 0; part < 50; ++part) ASSERT_TRUE(table.append_part(bucket, id(part)));
  ASSERT_TRUE(write_result(bucket, folder, {"{}", {table}}));
  ASSERT_TRUE(step(1));
  ASSERT_TRUE(etcd.transact({.removals = {keys::ended + id(0)}}));
  std::erase_if(bucket.objects.contents,
                [&](auto& each) { return each.first.starts_with(folder); });
  ASSERT_TRUE(step(5));
  EXPECT_TRUE(check.has_read_all());
  EXPECT_EQ(losses(), Ids{});
}

TEST_F(StoreCheckTest, ABusyBucketLosesNothingAndTheCheckGoesOnWhereItWas) {
  add_results(3);
  bucket.faults = {{head(1), Problem::unavailable}, {head(2), Problem::denied}};
  EXPECT_FALSE(step());
  EXPECT_FALSE(check.has_read_all());
  EXPECT_EQ(losses(), Ids{"unreadable/" + head(2)});
  EXPECT_EQ(check.objects_read(), 2);
  bucket.faults.erase(head(1));
  ASSERT_TRUE(step());
  EXPECT_EQ(losses(), Ids{"unreadable/" + head(2)});
  EXPECT_EQ(check.objects_read(), 4) << "Each step reads one loss again.";
}

TEST_F(StoreCheckTest, AStoreThatIsAwayHasLostNothing) {
  add_results(3);
  bucket.objects.contents.clear();
  EXPECT_FALSE(step());
  EXPECT_EQ(losses(), Ids{});
}

TEST_F(StoreCheckTest, ALastingLossCostsOneReadInEachStep) {
  add_results(20);
  for (int job = 0; job < 20; ++job) bucket.objects.contents.erase(head(job));
  ASSERT_TRUE(step());
  ASSERT_TRUE(step());
  EXPECT_EQ(check.objects_read(), 21);
}

TEST_F(StoreCheckTest, AnotherPassKeepsKnownLossesAndFindsNewOnes) {
  add_results(3);
  bucket.objects.contents.erase(head(2));
  ASSERT_TRUE(step());
  bucket.objects.contents[head(0)].back() ^= 1;
  ASSERT_TRUE(check.begin_again(etcd));
  EXPECT_EQ(losses(), Ids{"missing/" + head(2)});
  ASSERT_TRUE(step());
  EXPECT_EQ(losses(), (Ids{"missing/" + head(2), "damaged/" + head(0)}));
}

TEST_F(StoreCheckTest, ALongListIsAcceptedAtOnePlaceAndCanBeWithdrawn) {
  add_results(600);
  std::erase_if(bucket.objects.contents, [](auto& each) { return each.first.ends_with("result"); });
  ASSERT_TRUE(step());
  std::string lines;
  for (const Loss& loss : check.losses()) lines += loss.line();
  const auto left_after = [&](const std::string& place, const std::string& list) {
    EXPECT_TRUE(accept_losses(etcd, place, parse_losses(list).value()) && step());
    return losses().size();
  };
  EXPECT_EQ(left_after("elsewhere", lines), 600);
  EXPECT_EQ(left_after("here", lines), 0);
  EXPECT_EQ(left_after("here", ""), 600);
}

// What a node makes of the bucket behind one endpoint.
struct Visitor {
  Visitor(Store& bucket, const std::string& endpoint, KeyValue& ledger, Loop& loop)
      : store(
            borrowed(bucket), ClusterStore::Kind::bucket, "bucket", "ours",
            [&loop] { return loop.now(); }, endpoint),
        place(ledger, store, loop) {}

  void commit_a_change(KeyValue& ledger, const std::string& node) {
    const StorePlace::Note note = place.note();
    Transaction change{.puts = {{keys::stamps + node, encode_record(note.record)}}};
    if (note.move) change.puts.push_back(*note.move);
    ASSERT_TRUE(ledger.transact(change));
    place.on_committed(note);
  }

  ClusterStore store;
  StorePlace place;
};

TEST_F(StoreCheckTest, ANodeThatSleptThroughAMoveDoesNotExcuseThePlaceThatWasLeft) {
  add_results(1);
  Visitor sleeper(bucket, "old", etcd, loop);
  ASSERT_TRUE(sleeper.place.check_if_elsewhere());
  sleeper.commit_a_change(etcd, "0");
  Visitor mover(bucket, "new", etcd, loop);
  ASSERT_TRUE(mover.place.check_if_elsewhere());
  mover.commit_a_change(etcd, "1");
  sleeper.commit_a_change(etcd, "0");

  bucket.objects.contents.erase(head(0));
  EXPECT_TRUE(Visitor(bucket, "new", etcd, loop).place.check_if_elsewhere());
  for (const Result<>& trusted : {Visitor(bucket, "old", etcd, loop).place.check_if_elsewhere(),
                                  sleeper.place.check_if_left(etcd.list(keys::stamps).value())}) {
    ASSERT_FALSE(trusted);
    EXPECT_EQ(trusted.error().problem, Problem::conflict);
  }
}

}  // namespace
}  // namespace patchcensus
