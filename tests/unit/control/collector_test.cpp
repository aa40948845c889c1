#include "control/garbage/removal_notes.h"
#include "control/maps.h"
#include "control/store_layout.h"
#include "ledger/keys.h"
#include "unit/control/collector_fixture.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

TEST_F(CollectorTest, AReplacedMapGoesOnlyAfterTheLastJobOnIt) {
  Node& node = add_node();
  const JobRecord old = finish(node, submit_import(node));
  const std::string census = submit_census(node).value().job.id;
  const JobRecord fresh = finish(node, submit_import(node, true));
  let_a_round_pass();
  EXPECT_TRUE(stored(map_folder(old.id, old.attempt)));

  EXPECT_EQ(finish(node, census).maps.at(0).version, old.id);
  run_until([&] { return !stored(map_folder(old.id, old.attempt)); });
  EXPECT_TRUE(stored(map_folder(fresh.id, fresh.attempt)));
}

TEST_F(CollectorTest, WhatAZombieWritesLateGoesAndAllElseStays) {
  Node& node = add_node();
  finish(node, submit_import(node));
  const JobRecord done = finish(node, submit_census(node).value().job.id);
  const std::string pending = submit_census(node).value().job.id;
  const std::string upload = await<std::string>([&](auto reply) {
                               begin_upload(node.control.context, admin, reply);
                             }).value();
  const std::vector<std::string> kept{result_folder(pending, "any"), upload_folder(upload),
                                      map_folder("unknown-to-this-ledger", "any"), "ledger/"};
  for (const std::string& folder : kept) ASSERT_TRUE(store->put(folder + "object", ""));
  let_a_round_pass();
  ASSERT_TRUE(store->put(result_folder(done.id, "zombie") + "object", ""));

  run_until([&] { return !stored(result_folder(done.id, "zombie")); });
  EXPECT_TRUE(stored(result_folder(done.id, done.attempt)));
  for (const std::string& folder : kept) EXPECT_TRUE(stored(folder)) << folder;
}

TEST_F(CollectorTest, AFolderThatLiesApartIsCollectedLikeAnyOther) {
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  const std::string folder = map_folder(import.id, "lost" + apart_ending);
  ASSERT_TRUE(store->put(folder + "object", ""));

  run_until([&] { return !stored(folder); });
  EXPECT_TRUE(stored(map_folder(import.id, import.attempt)));
}

// With its pauses, a sweep over these takes 100 s, which is more than run_until() waits.
TEST_F(CollectorTest, FreshGarbageDoesNotWaitForASweepOverTheWholeStore) {
  for (int number = 0; number < 20'000; ++number) {
    std::filesystem::create_directories(store_folder.path() / maps_area /
                                        fmt::format("{:016}", number));
  }
  Node& node = add_node();
  const JobRecord old = finish(node, submit_import(node));
  finish(node, submit_import(node, true));
  run_until([&] { return !stored(map_folder(old.id, old.attempt)); });
}

TEST_F(CollectorTest, AJumpOfTheWallClockExpiresNothing) {
  Node& node = add_node();
  const JobRecord done = finish(node, submit_import(node));
  node.wall_clock_ms += std::chrono::years(10) / 1ms;
  let_a_round_pass();
  EXPECT_FALSE(look_up(node, done.id).expired);
  EXPECT_TRUE(stored(result_folder(done.id, done.attempt)));
}

TEST_F(CollectorTest, AResultExpiresAfterItsTimeAndItsJobStaysDone) {
  settings.result_expiry = 1s;
  Node& node = add_node();
  const std::string id = submit_import(node);
  const Instant before_the_end = loop.now();
  const JobRecord done = finish(node, id);
  run_until([&] { return !stored(result_folder(id, done.attempt)); });
  EXPECT_GE(loop.now() - before_the_end, 1s);
  EXPECT_TRUE(look_up(node, id).expired);
  EXPECT_EQ(look_up(node, id).state, JobState::done);
  EXPECT_TRUE(stored(map_folder(id, done.attempt)));
}

TEST_F(CollectorTest, AnOldJobIsForgottenWithItsKeyButAPendingOneAndAMapsImportStay) {
  settings.result_expiry = 1s;
  settings.job_expiry = 2s;
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  const std::string pending = submit_census(node, "slow").value().job.id;
  const std::string old = submit_census(node, "quick").value().job.id;
  const Instant before_the_end = loop.now();
  finish(node, old);

  run_until([&] { return jobs_in_ledger() == 2; });
  EXPECT_GE(loop.now() - before_the_end, 2s);
  EXPECT_FALSE(stored(results_area + old + "/"));
  EXPECT_EQ(etcd.list("history/").value().size(), 4);
  EXPECT_EQ(submit_census(node, "slow").value().job.id, pending);
  EXPECT_NE(submit_census(node, "quick").value().job.id, old);
  EXPECT_EQ(look_up(node, import.id).state, JobState::done);

  finish(node, submit_import(node, true));
  for (const auto& [id, job] : Table<JobRecord>(node.control.context.live().pending))
    finish(node, id);
  run_until([&] { return jobs_in_ledger() == 1; });
  EXPECT_FALSE(stored(map_folder(import.id, import.attempt)));
  EXPECT_TRUE(etcd.list("retries/").value().empty());
}

TEST_F(CollectorTest, SlicesAdaptToALargeLedgerAndReachEveryOldJob) {
  for (uint64_t batch = 0; batch < 10; ++batch) {
    Transaction filling;
    for (uint64_t i = 0; i < 500; ++i) {
      const JobRecord job{.id = real_surroundings().random_id(), .ended_clock_ms = i % 2 * 9'000};
      filling.puts.push_back({"ended/" + job.id, encode_record(job)});
    }
    ASSERT_TRUE(etcd.transact(filling));
  }
  LedgerSlice slice;
  for (; slice.round < 40; ++slice.round) {
    slice.digits = forget_old_jobs(etcd, {.clock_ms = 10'000}, slice, 5s).value();
  }
  const auto left = etcd.list("ended/").value();
  EXPECT_EQ(left.size(), 2'500);
  for (const Entry& entry : left) {
    ASSERT_EQ(decode_record<JobRecord>(entry).value().record.ended_clock_ms, 9'000);
  }
}

TEST_F(CollectorTest, UploadsThatNobodyWasToldOfDoNotUseUpTheirUsersShare) {
  settings.collect_every = 1h;
  Context& context = add_node().control.context;
  uint64_t clock_ms = 0;
  for (const int room : {64, 64, 64, 64, 0}) {
    int opened = 0;
    while (await<std::string>([&](auto reply) { begin_upload(context, admin, reply); })) ++opened;
    EXPECT_EQ(opened, room);
    clock_ms += 10min / 1ms;
    ASSERT_TRUE(etcd.transact({.puts = {{keys::clock, encode_record(ClockRecord{clock_ms})}}}));
    ASSERT_TRUE(await<void>([&](auto reply) { context.ledger.catch_up(reply); }));
  }
}

TEST_F(CollectorTest, ANoteOfARemovalOutlivesEveryWholeBackupAndThenGoes) {
  settings.trash_expiry = 7 * 24h;
  ASSERT_TRUE(note_removal(*store, "first", 23h / 1ms, settings));
  ASSERT_TRUE(note_removal(*store, "second", (23h + 7 * 24h) / 1ms, settings));
  EXPECT_EQ(is_noted_as_removed(*store, "first"), true);
  EXPECT_EQ(is_noted_as_removed(*store, "second"), true);
  EXPECT_EQ(is_noted_as_removed(*store, "third"), false);
  ASSERT_TRUE(note_removal(*store, "third", 9 * 24h / 1ms, settings));
  for (const std::string folder : {"first", "second", "third"})
    EXPECT_EQ(is_noted_as_removed(*store, folder), folder != "first");
}

TEST_F(CollectorTest, AnAbandonedUploadExpires) {
  settings.upload_expiry = 250ms;
  Node& node = add_node();
  const std::string upload = await<std::string>([&](auto reply) {
                               begin_upload(node.control.context, admin, reply);
                             }).value();
  ASSERT_TRUE(store->put(upload_folder(upload) + "object", ""));
  run_until([&] { return !stored(upload_folder(upload)); });
}

}  // namespace
}  // namespace patchcensus
