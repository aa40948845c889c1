// Nothing is removed without proof that it is dead, and what was deleted can be brought back.
#include "control/garbage/trash.h"

#include "base/bytes.h"
#include "control/garbage/kept_folders.h"
#include "control/maps.h"
#include "control/scheduling/ending.h"
#include "ledger/keys.h"
#include "unit/control/collector_fixture.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class TrashTest : public CollectorTest {
 protected:
  void delete_land(Node& node) {
    ASSERT_TRUE(await<Revision>(
        [&](auto reply) { delete_map(node.control.context, {admin}, "land", reply); }));
  }
  Result<> restore(Node& node, const std::string& id, const std::string& name = "") {
    return await<void>(
        [&](auto reply) { restore_from_trash(node.control.context, {admin}, id, name, reply); });
  }
};

TEST_F(TrashTest, ImportsOfOneNameTakeEffectInTheOrderOfTheirSubmission) {
  settings.import_slots = 3;
  Node& node = add_node();
  const std::string first = submit_import(node, true);
  const std::string slow = submit_import(node, true);
  const std::string last = submit_import(node, true);
  EXPECT_EQ(finish(node, first).state, JobState::done);
  EXPECT_EQ(finish(node, last).state, JobState::done);
  EXPECT_EQ(finish(node, slow).error.problem, Problem::conflict);
  EXPECT_EQ(find_map({node.control.context.live(), admin}, "land")->record.version, last);
}

TEST_F(TrashTest, ASlowImportSparesAMapThatWasRestoredMeanwhile) {
  settings.trash_expiry = 1h;
  Node& node = add_node();
  const std::string old = finish(node, submit_import(node)).id;
  const std::string slow = submit_import(node, true);
  delete_land(node);
  ASSERT_TRUE(restore(node, old));
  EXPECT_EQ(finish(node, slow).error.problem, Problem::conflict);
}

TEST_F(TrashTest, AReceiptIsForgottenAsAJobIs) {
  settings.result_expiry = settings.job_expiry = 2s;
  Node& node = add_node();
  finish(node, submit_import(node));
  ASSERT_TRUE(await<Revision>(
      [&](auto reply) { delete_map(node.control.context, {admin, "key"}, "land", reply); }));
  EXPECT_EQ(etcd.list(keys::receipts).value().size(), 1);
  run_until([&] { return etcd.list(keys::receipts).value().empty(); });
}

TEST_F(TrashTest, AMapWhoseRecordHasVanishedStays) {
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  const std::string record = etcd.get("live/maps/land").value().value().value;
  ASSERT_TRUE(
      etcd.transact({.puts = {{"live/mapr/land", record}}, .removals = {"live/maps/land"}}));
  ASSERT_TRUE(store->put(upload_folder("of-another-cluster") + "geojson", ""));
  let_a_round_pass();
  EXPECT_TRUE(stored(map_folder(import.id, import.attempt)));
  EXPECT_TRUE(stored(upload_folder("of-another-cluster")));
}

TEST_F(TrashTest, ARecordUnderAnotherKeyProvesNothing) {
  add_node();
  const JobRecord failed{.id = "a", .state = JobState::failed};
  ASSERT_TRUE(etcd.transact({.puts = {{keys::ended + "b", encode_record(failed)},
                                      {keys::closed + "b", tombstone_of_upload("a", 0).value}}}));
  for (const auto& folder : {map_folder("b", "any"), upload_folder("b")}) {
    ASSERT_TRUE(store->put(folder + "object", ""));
  }
  let_a_round_pass();
  EXPECT_TRUE(stored(map_folder("b", "any")));
  EXPECT_TRUE(stored(upload_folder("b")));
}

TEST_F(TrashTest, NoRecordIsCommittedThatDoesNotReadBack) {
  Node& node = add_node();
  const MapRecord map{.name = "land", .transform = {NAN, 1, 0, 0, 0, 1}};
  EXPECT_FALSE(await<Answer>([&](auto reply) {
    node.control.context.ledger.transact({.puts = {{keys::maps + "land", encode_record(map)}}},
                                         reply);
  }));
  const std::string id = submit_import(node);
  // An ending holds only on a current view, and the node's clock ticks meanwhile.
  run_until([&] {
    const Context& context = node.control.context;
    const auto& job = context.live().pending.at(id);
    return etcd.transact(ending_of_import(context, job, "attempt", map, {})).value().held;
  });
  EXPECT_EQ(end_of(node, id).state, JobState::failed);
  EXPECT_FALSE(etcd.get(keys::maps + "land").value());
}

// Version 0.2.0 wrote such a record for a map whose corner was NaN.
TEST_F(TrashTest, ANameWhoseRecordIsUnreadableRefusesChangesUntilAnAdminDeletesIt) {
  settings.stall_limit = std::chrono::seconds(2);
  Node& node = add_node();
  const std::string pending = submit_import(node, true);
  const MapRecord map{.name = "land", .owner = "ann", .transform = {NAN, 1, 0, 0, 0, 1}};
  ASSERT_TRUE(etcd.transact({.puts = {{keys::maps + "land", encode_record(map)}}}));
  EXPECT_NE(finish(node, pending).error.message.find("maps delete land"), std::string::npos);
  const Json again = Json::parse(
      R"({"name": "land", "synth": {"size": [1, 1]}, "if_revision": 0, "free_since": 0})");
  EXPECT_EQ(submit(node, {admin, "", true, again}).error().problem, Problem::conflict);

  const auto delete_as = [&](Role role) {
    const NameChange change{{"ann", role, admin.token_hash}, "", absent};
    return await<Revision>(
        [&](auto reply) { delete_map(node.control.context, change, "land", reply); });
  };
  EXPECT_FALSE(delete_as(Role::analyst));
  EXPECT_TRUE(delete_as(Role::admin));
  let_a_round_pass();
  EXPECT_EQ(finish(node, submit_import(node)).state, JobState::done);
}

TEST_F(TrashTest, ARefusedImportDoesNotCommitLateOnceItsNameIsFreeAgain) {
  Node& node = add_node();
  std::optional<Transaction> late;
  node.line.holds_up = [&](const Transaction& transaction) {
    const auto enters_job = [](const Put& put) { return put.key.starts_with(keys::pending); };
    if (std::ranges::none_of(transaction.puts, enters_job) || late) return false;
    late = transaction;
    const MapRecord other{.name = "land", .owner = "admin", .version = "other"};
    return etcd.transact({.puts = {{keys::maps + "land", encode_record(other)}}}).has_value();
  };
  node.line.holds_up_writes = true;
  const Json body = Json::parse(
      R"({"name": "land", "synth": {"size": [1, 1]}, "if_revision": 0, "free_since": 0})");
  EXPECT_EQ(submit(node, {admin, "", true, body}).error().problem, Problem::conflict);
  node.line.holds_up_writes = false;
  delete_land(node);
  EXPECT_FALSE(etcd.transact(late.value()).value().held);
}

TEST_F(TrashTest, AnImportForAFreeNameMustSaySinceWhenAndDoesNotUndoALaterDelete) {
  Node& node = add_node();
  finish(node, submit_import(node));
  const Revision before = node.control.context.ledger.revision();
  delete_land(node);
  Submission import{
      admin, "", true,
      Json::parse(R"({"name": "land", "synth": {"size": [1, 1]}, "if_revision": 0})")};
  EXPECT_EQ(submit(node, import).error().problem, Problem::bad_input);
  import.request["free_since"] = before;
  EXPECT_EQ(submit(node, import).error().problem, Problem::conflict);
  import.request["free_since"] = node.control.context.ledger.revision();
  EXPECT_TRUE(submit(node, import));
}

TEST_F(TrashTest, ALedgerThatIsTooLargeForOneAnswerIsStillCollected) {
  for (size_t i = 0; i < FaultyLine::most_entries; i += 100) {
    Transaction filling;
    for (size_t number = i; number < i + 100; ++number) {
      const MapRecord map{.name = fmt::format("map-{}", number), .folder = "maps/none/"};
      filling.puts.push_back({keys::maps + map.name, encode_record(map)});
    }
    ASSERT_TRUE(etcd.transact(filling));
  }
  Node& node = add_node();
  let_a_round_pass();
  EXPECT_EQ(node.control.context.live().maps.size(), FaultyLine::most_entries);
}

TEST_F(TrashTest, OneNodesWordRemovesNothing) {
  settings.control_nodes = 3;
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  delete_land(node);
  run_until([&] { return !etcd.list(keys::garbage).value().empty(); });
  const uint64_t& clock_ms = node.control.context.live().clock.record.clock_ms;
  run_until([&, then_ms = clock_ms] { return clock_ms >= then_ms + 750; });
  EXPECT_TRUE(stored(map_folder(import.id, import.attempt)));

  add_node();
  run_until([&] { return !stored(map_folder(import.id, import.attempt)); });
}

TEST_F(TrashTest, AReplacedMapComesBackUnderAFreeName) {
  settings.trash_expiry = 1h;
  Node& node = add_node();
  const JobRecord old = finish(node, submit_import(node));
  finish(node, submit_import(node, true));
  let_a_round_pass();
  EXPECT_EQ(restore(node, old.id).error().problem, Problem::conflict);
  ASSERT_TRUE(restore(node, old.id, "former"));
  EXPECT_EQ(find_map({node.control.context.live(), admin}, "former").value().record.version,
            old.id);
  EXPECT_TRUE(stored(map_folder(old.id, old.attempt)));
  EXPECT_TRUE(list_trash(node.control.context.live(), admin).empty());
}

TEST_F(TrashTest, ANodeWithAnOldViewCannotRestoreWhatIsGone) {
  settings.trash_expiry = 500ms;
  Node& node = add_node();
  Node& laggard = add_node();
  const JobRecord import = finish(node, submit_import(node));
  delete_land(node);
  run_until([&] { return !laggard.control.context.live().trash.empty(); });
  laggard.line.polls_cut = true;
  run_until([&] { return !stored(map_folder(import.id, import.attempt)); });
  EXPECT_FALSE(restore(laggard, import.id));
  EXPECT_FALSE(etcd.get("live/maps/land").value());
}

TEST_F(TrashTest, AMapThatIsNotInTheTrashIsNotTakenForItsImportsResult) {
  settings.trash_expiry = 1h;
  settings.result_expiry = 250ms;
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  run_until([&] { return look_up(node, import.id).expired; });
  const Result<> restored = restore(node, import.id);
  ASSERT_FALSE(restored);
  EXPECT_EQ(restored.error().problem, Problem::not_found);
}

TEST_F(TrashTest, AFullTrashStopsImportsUntilItIsPurged) {
  settings.trash_expiry = 1h;
  settings.max_trash_bytes_per_user = 1;
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  delete_land(node);
  const Json again = Json::parse(R"({"name": "land", "synth": {"size": [9, 9]}})");
  EXPECT_EQ(submit(node, {admin, "", true, again}).error().problem, Problem::conflict);
  ASSERT_TRUE(await<void>(
      [&](auto reply) { purge_from_trash(node.control.context, {admin}, import.id, reply); }));
  EXPECT_TRUE(submit(node, {admin, "", true, again}));
  run_until([&] { return !stored(map_folder(import.id, import.attempt)); });
}

TEST_F(TrashTest, AMapThatIsNewerThanARestoredLedgerOutlivesItsJob) {
  Node& node = add_node();
  const std::string id = submit_import(node);
  ASSERT_TRUE(store->put(map_folder(id, "before-the-restore") + "manifest", ""));
  ASSERT_TRUE(keep_present_folders(*store));
  ASSERT_TRUE(store->put(map_folder(id, "after-the-restore") + "manifest", ""));
  ASSERT_TRUE(await<JobStatus>([&](auto reply) { node.control.jobs.cancel(admin, id, reply); }));
  run_until([&] { return !stored(map_folder(id, "after-the-restore")); });
  EXPECT_TRUE(stored(map_folder(id, "before-the-restore")));
}

TEST_F(TrashTest, AMapThatLiesApartIsKeptWhicheverReleaseTookOver) {
  const std::set<std::string> folders{map_folder("job", "won" + apart_ending)};
  ASSERT_TRUE(store->put(*folders.begin() + "manifest", ""));
  ASSERT_TRUE(keep_present_folders(*store));
  EXPECT_EQ(read_kept_folders(*store).value(), folders);
  ASSERT_TRUE(store->put("kept", seal("PCkep001", "maps/job_apart_apart/won_apart/\n")));
  EXPECT_EQ(read_kept_folders(*store).value(), folders);
}

TEST_F(TrashTest, APurgedSetKeepsItsTombstoneWhileAJobReadsIt) {
  const TrashRecord item{.folder = upload_folder("set"), .region_set = {.upload_id = "set"}};
  const JobRecord job{.id = "job", .paged_set = "set"};
  ASSERT_TRUE(store->put(geojson_key("set"), ""));
  ASSERT_TRUE(etcd.transact({.puts = {{keys::trash + "set", encode_record(item)},
                                      {keys::pending + "job", encode_record(job)}}}));
  Inventory found = take_inventory(etcd, *store, settings).value();
  found.clock_ms = 60min / 1ms;
  ASSERT_TRUE(forget_old_tombstones(etcd, found));
  EXPECT_EQ(etcd.list(keys::trash).value().size(), 1U);
}

TEST_F(TrashTest, TombstonesAreForgottenOnlyAfterTheirFolders) {
  for (const std::string id : {"gone", "there"}) {
    const TrashRecord item{.folder = map_folder(id, "any")};
    ASSERT_TRUE(etcd.transact(
        {.puts = {tombstone_of_upload(id, 0), {keys::trash + id, encode_record(item)}}}));
  }
  ASSERT_TRUE(store->put(map_folder("there", "any") + "object", ""));
  Inventory found = take_inventory(etcd, *store, settings).value();
  for (const auto& [clock, left] : {std::pair(1min, 2U), std::pair(60min, 1U)}) {
    found.clock_ms = clock / 1ms;
    ASSERT_TRUE(forget_old_tombstones(etcd, found));
    EXPECT_EQ(etcd.list(keys::closed).value().size(), left);
    EXPECT_EQ(etcd.list(keys::trash).value().size(), left);
  }
}

}  // namespace
}  // namespace patchcensus
