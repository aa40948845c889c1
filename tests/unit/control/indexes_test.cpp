#include "control/garbage/trash.h"
#include "control/indexes/listing.h"
#include "control/maps.h"
#include "control/store_layout.h"
#include "ledger/keys.h"
#include "unit/control/collector_fixture.h"

namespace patchcensus {
namespace {

using Names = std::vector<std::string>;

class IndexesTest : public CollectorTest {
 protected:
  IndexesTest() { settings.index_pause = {}; }

  Node& indexing_node() {
    Node& node = add_node();
    node.control.context.surroundings.index_kinds = {tables_kind, history_kind};
    return node;
  }

  std::string import(Node& node, const std::string& name) {
    const Json request{{"name", name}, {"overwrite", true}, {"synth", {{"size", {2000, 2000}}}}};
    return finish(node, submit(node, {admin, "", true, request}).value().job.id).id;
  }

  std::string ask(Node& node, const Json& request) {
    return submit(node, {.caller = admin, .request = request, .is_for_indexes = true})
        .value()
        .job.id;
  }

  // Plays the builder for the job's next order.
  Order build(Node& node, const std::string& id) {
    run_until([&] { return node.runner.orders.contains(id); });
    const HeldOrders::Held held = node.runner.orders.extract(id).mapped();
    EXPECT_TRUE(store->put(held.order.output_folder + "part", "12345"));
    EXPECT_TRUE(store->put(held.order.output_folder + "scratch-0", "gone"));
    EXPECT_TRUE(store->put(held.order.output_folder + derived_head, "678"));
    held.done(Outcome());
    return held.order;
  }

  // The kinds that it has built, in order.
  Names build_all(Node& node, const std::string& id) {
    Names kinds;
    const auto is_pending = [&] { return node.control.context.live().pending.contains(id); };
    while (true) {
      run_until([&] { return node.runner.orders.contains(id) || !is_pending(); });
      if (!is_pending()) break;
      kinds.push_back(build(node, id).kind);
    }
    EXPECT_EQ(end_of(node, id).state, JobState::done);
    return kinds;
  }

  std::string next_job(Node& node) {
    const auto& pending = node.control.context.live().pending;
    run_until([&] { return !pending.empty(); });
    return pending.begin()->first;
  }

  static const Stored<MapRecord>& map(Node& node, const std::string& name) {
    return node.control.context.live().maps.at(name);
  }

  // Empty if it has none.
  static std::string folder(Node& node, const std::string& name, const std::string& kind) {
    const auto& listed = map(node, name).record.indexing.listed;
    const auto index = std::ranges::find(listed, kind, &ListedIndex::kind);
    return index == listed.end() ? "" : index->folder;
  }

  // Long enough for the keeper to look several times.
  void expect_no_job(Node& node) {
    let_a_round_pass();
    for (const auto& [id, job] : node.control.context.live().pending)
      EXPECT_NE(job.record.kind, JobKind::index);
  }

  void fail_next_order(Node& node, const std::string& id, const std::string& reason) {
    run_until([&] { return node.runner.orders.contains(id); });
    node.runner.orders.extract(id).mapped().done(fail(Error{Problem::failed, reason}));
  }

  void remove(Node& node, const std::string& name) {
    ASSERT_TRUE(await<Revision>(
        [&](auto reply) { delete_map(node.control.context, {admin}, name, reply); }));
  }
};

TEST_F(IndexesTest, AJobBuildsOnlyWhatIsLackingAndChangesNoRevision) {
  Node& node = indexing_node();
  for (const char* name : {"y1", "y2"}) import(node, name);
  const Revision shown = shown_revision(&map(node, "y1"));
  const Json all{{"raster", "y*"}};
  EXPECT_EQ(build_all(node, ask(node, all)), (Names{"history", "tables", "tables"}));
  EXPECT_EQ(folder(node, "y1", history_kind), folder(node, "y2", history_kind));
  EXPECT_EQ(map(node, "y1").record.indexing.listed.back().size_bytes, 8U);
  EXPECT_EQ(shown_revision(&map(node, "y1")), shown);

  const Revision written = map(node, "y1").revision;
  EXPECT_EQ(build_all(node, ask(node, all)), Names{});
  EXPECT_EQ(map(node, "y1").revision, written);

  const std::string before = folder(node, "y1", tables_kind);
  const std::string declaring = ask(node, {{"raster", "y1"}, {"reclass", {{"10", 1}}}});
  const Order order = build(node, declaring);
  EXPECT_EQ(order.request, R"({"legends":[{"reclass":{"10":1}}]})");
  EXPECT_TRUE(order.gives_way);
  EXPECT_EQ(build_all(node, declaring), Names{});
  run_until([&] { return !stored(before); });
  EXPECT_TRUE(stored(folder(node, "y1", tables_kind)));
  EXPECT_TRUE(stored(folder(node, "y2", tables_kind)));
}

TEST_F(IndexesTest, ARepeatWaitsForThePendingJobAndBuildsNothing) {
  Node& node = indexing_node();
  Node& other = indexing_node();
  import(node, "land");
  const std::string first = ask(node, {{"raster", "land"}});
  const std::string second = ask(other, {{"raster", "land"}});
  let_a_round_pass();
  EXPECT_EQ(build_all(node, first), Names{"tables"});
  EXPECT_EQ(build_all(other, second), Names{});
}

TEST_F(IndexesTest, ACensusIsToldOfTheIndexesOfItsMap) {
  Node& node = indexing_node();
  import(node, "land");
  build_all(node, ask(node, {{"raster", "land"}}));
  const std::string id = submit_census(node).value().job.id;
  run_until([&] { return node.runner.orders.contains(id); });
  const std::vector<Derived> tables{{tables_kind, folder(node, "land", tables_kind)}};
  EXPECT_EQ(node.runner.orders.at(id).order.derived, std::vector<std::vector<Derived>>{tables});
}

TEST_F(IndexesTest, TheBuildingStopsWhenItsMapIsReplacedAndTheNewVersionGetsAJob) {
  Node& node = indexing_node();
  import(node, "land");
  const std::string id = ask(node, {{"raster", "land"}});
  run_until([&] { return node.runner.orders.contains(id); });
  import(node, "land");
  EXPECT_EQ(end_of(node, id).state, JobState::done);
  EXPECT_FALSE(node.runner.orders.contains(id));
  EXPECT_EQ(folder(node, "land", tables_kind), "");

  EXPECT_EQ(build(node, next_job(node)).map_folders, Names{map(node, "land").record.folder});
}

TEST_F(IndexesTest, AnotherNodeGoesOnWithWhatIsLeftAndAZombieListsNothing) {
  settings.take_over_after = std::chrono::milliseconds(300);
  Node& first = indexing_node();
  for (const char* name : {"y1", "y2"}) import(first, name);
  const std::string id = ask(first, {{"raster", "y*"}});
  EXPECT_EQ(build(first, id).kind, "history");
  run_until([&] { return first.runner.orders.contains(id); });
  first.line.polls_cut = true;

  Node& second = indexing_node();
  run_until([&] { return second.runner.orders.contains(id); });
  const Order of_zombie = build(first, id);
  EXPECT_EQ(build_all(second, id), (Names{"tables", "tables"}));
  EXPECT_NE(folder(second, "y1", tables_kind), of_zombie.output_folder);
  run_until([&] { return !stored(of_zombie.output_folder); });
}

TEST_F(IndexesTest, AFaultyIndexIsWithdrawnAndBuiltAgainButNotForEver) {
  Node& node = indexing_node();
  import(node, "land");
  build_all(node, ask(node, {{"raster", "land"}}));
  for (int times = 1; times <= 4; ++times) {
    const std::string faulty = folder(node, "land", tables_kind);
    node.runner.on_bad_derived(faulty);
    run_until([&] { return folder(node, "land", tables_kind).empty(); });
    if (times < 4) {
      EXPECT_EQ(build_all(node, next_job(node)), Names{"tables"});
    }
    run_until([&] { return !stored(faulty); });
  }
  EXPECT_TRUE(node.control.context.live().pending.empty());
  EXPECT_EQ(node.control.context.meters.indexes.faulty, 4U);
  EXPECT_EQ(build_all(node, ask(node, {{"raster", "land"}})), Names{"tables"});
}

TEST_F(IndexesTest, AJobNoticesWhatTheStoreHasLost) {
  Node& node = indexing_node();
  import(node, "land");
  build_all(node, ask(node, {{"raster", "land"}}));
  for (const char* name : {"part", derived_head}) {
    ASSERT_TRUE(store->remove(folder(node, "land", tables_kind) + name));
    EXPECT_EQ(build_all(node, ask(node, {{"raster", "land"}})), Names{"tables"});
  }
}

TEST_F(IndexesTest, ADeletedYearLeavesTheHistoryAndARestoredOneJoinsItAgain) {
  settings.trash_expiry = std::chrono::hours(1);
  Node& node = indexing_node();
  for (const char* name : {"y1", "y2"}) import(node, name);
  const std::string version = import(node, "y3");
  build_all(node, ask(node, {{"raster", "y*"}}));
  const std::string history = folder(node, "y3", history_kind);
  const std::string tables = folder(node, "y3", tables_kind);

  remove(node, "y3");
  const std::string rebuilding = next_job(node);
  EXPECT_EQ(folder(node, "y1", history_kind), history);
  EXPECT_EQ(build(node, rebuilding).map_folders.size(), 2U);
  EXPECT_EQ(build_all(node, rebuilding), Names{});
  run_until([&] { return !stored(history) && !stored(tables); });

  ASSERT_TRUE(await<void>(
      [&](auto reply) { restore_from_trash(node.control.context, {admin}, version, "", reply); }));
  EXPECT_EQ(build_all(node, next_job(node)), (Names{"history", "tables"}));
  EXPECT_EQ(folder(node, "y1", history_kind), folder(node, "y3", history_kind));
}

TEST_F(IndexesTest, ANewYearLeavesTheOldHistoryListedUntilTheNewOneIsWhole) {
  Node& node = indexing_node();
  for (const char* name : {"y1", "y2"}) import(node, name);
  build_all(node, ask(node, {{"raster", "y*"}}));
  const std::string old = folder(node, "y1", history_kind);
  import(node, "y3");
  const std::string id = ask(node, {{"raster", "y3"}});
  let_a_round_pass();
  EXPECT_EQ(folder(node, "y1", history_kind), old);
  EXPECT_EQ(build(node, id).map_folders.size(), 3U);
  EXPECT_EQ(build_all(node, id), Names{"tables"});
  run_until([&] { return !stored(old); });
}

TEST_F(IndexesTest, AHistoryGoesWithTheCellsOfAnyOfItsMaps) {
  Node& node = indexing_node();
  for (const char* name : {"y1", "y2"}) import(node, name);
  build_all(node, ask(node, {{"raster", "y*"}}));
  const std::string history = folder(node, "y1", history_kind);
  remove(node, "y2");
  run_until([&] { return !stored(history); });
  EXPECT_EQ(folder(node, "y1", history_kind), "");
  EXPECT_NE(folder(node, "y1", tables_kind), "");
}

TEST_F(IndexesTest, ASeriesIsIndexedByItselfOnceItIsLargeEnoughAndNoYearIsComing) {
  settings.index_min_cells = 3 * 2000 * 2000;
  Node& node = indexing_node();
  for (const char* name : {"y9", "y10", "other"}) import(node, name);
  expect_no_job(node);

  const Json last{{"name", "y12"}, {"synth", {{"size", {2000, 2000}}}}};
  const std::string coming = submit(node, {admin, "", true, last}).value().job.id;
  import(node, "y11");
  expect_no_job(node);
  finish(node, coming);

  const std::string id = next_job(node);
  Names folders;
  for (const char* name : {"y9", "y10", "y11", "y12"})
    folders.push_back(map(node, name).record.folder);
  const Order history = build(node, id);
  EXPECT_EQ(history.map_folders, folders);
  EXPECT_EQ(history.user, cluster_user);
  EXPECT_EQ(build_all(node, id), Names(4, "tables"));
  expect_no_job(node);
}

TEST_F(IndexesTest, NoJobComesBeforeThePauseIsOver) {
  settings.index_min_cells = 1;
  settings.index_pause = std::chrono::hours(1);
  Node& node = indexing_node();
  import(node, "land");
  expect_no_job(node);
  node.control.context.settings.index_pause = {};
  EXPECT_EQ(build_all(node, next_job(node)), Names{"tables"});
}

TEST_F(IndexesTest, MapsOfOtherNamesShareAHistoryOnlyIfTheyAreNamedTogether) {
  Node& node = indexing_node();
  for (const char* name : {"y1", "y2", "plan"}) import(node, name);
  EXPECT_EQ(build_all(node, ask(node, {{"raster", "plan"}})), Names{"tables"});
  EXPECT_EQ(build_all(node, ask(node, {{"raster", "y*"}})).size(), 3U);
  EXPECT_EQ(folder(node, "plan", history_kind), "");
  EXPECT_EQ(build_all(node, ask(node, {{"raster", "*"}})), Names{"history"});
  EXPECT_EQ(folder(node, "plan", history_kind), folder(node, "y1", history_kind));
  expect_no_job(node);
}

TEST_F(IndexesTest, AnIndexThatFailsHoldsUpNoOtherAndIsNotTriedAgainAtOnce) {
  settings.index_min_cells = 2 * 2000 * 2000;
  Node& node = indexing_node();
  for (const char* name : {"y1", "y2"}) import(node, name);
  const std::string id = next_job(node);
  fail_next_order(node, id, "No history.");
  for (int year = 0; year < 2; ++year) EXPECT_EQ(build(node, id).kind, "tables");
  EXPECT_EQ(end_of(node, id).error.message, "No history.");
  expect_no_job(node);
  EXPECT_EQ(node.control.context.meters.indexes.jobs.failed, 1U);
  EXPECT_EQ(node.control.context.meters.kinds[JobKind::index].failed, 0U);
  EXPECT_EQ(build_all(node, ask(node, {{"raster", "y1"}})), Names{"history"});
}

TEST_F(IndexesTest, TheClusterDoesNotUndoACancellation) {
  Node& node = indexing_node();
  import(node, "land");
  const std::string id = ask(node, {{"raster", "land"}});
  ASSERT_TRUE(await<JobStatus>([&](auto reply) { node.control.jobs.cancel(admin, id, reply); }));
  expect_no_job(node);
}

TEST_F(IndexesTest, AnAnswerThatTheCellsContradictCostsASeriesItsIndexesUntilAUserAsks) {
  settings.recheck_percent = 100;
  Node& node = indexing_node();
  for (const char* name : {"land", "land2"}) import(node, name);
  build_all(node, ask(node, {{"raster", "land*"}}));
  const auto answer_next_order = [&](int patches) {
    run_until([&] { return !node.runner.orders.empty(); });
    const auto held = node.runner.orders.extract(node.runner.orders.begin()).mapped();
    held.done(Outcome{.document = {{"np", patches}, {"run", Json::object()}}});
    return held.order;
  };
  const IndexMeters& meters = node.control.context.meters.indexes;
  for (const int from_the_cells : {7, 8}) {
    ASSERT_TRUE(submit_census(node));
    answer_next_order(7);
    const Order again = answer_next_order(from_the_cells);
    EXPECT_TRUE(again.derived.empty() && again.gives_way);
    EXPECT_EQ(Json::parse(again.request)["no_reuse"], true);
    run_until([&] { return meters.rechecks_equal == 1; });
  }
  run_until([&] { return map(node, "land2").record.indexing.listed.empty(); });
  EXPECT_EQ(meters.rechecks_different, 1U);
  EXPECT_EQ(folder(node, "land", tables_kind), "");
  expect_no_job(node);
  EXPECT_EQ(build_all(node, ask(node, {{"raster", "land*"}})).size(), 3U);
}

TEST_F(IndexesTest, TheStatedShareOfAnswersIsPicked) {
  settings.recheck_percent = 3;
  Rechecks& rechecks = indexing_node().control.context.rechecks;
  int picked = 0;
  for (int answer = 0; answer < 1000; ++answer) picked += rechecks.wants_one_from("tables") ? 1 : 0;
  EXPECT_EQ(picked, 30);
  EXPECT_TRUE(rechecks.wants_one_from("history"));
}

TEST_F(IndexesTest, TheCollectorRemovesOnlyUnlistedIndexesOfJobsThatAreNotPending) {
  Node& node = indexing_node();
  import(node, "land");
  const std::string pending = ask(node, {{"raster", "land"}});
  const std::string id = "0123456789abcdef";
  const Names kept{index_folder(pending, id), "indexes/mine/" + id + "/", index_folder(id, "mine")};
  for (const std::string& each : kept) ASSERT_TRUE(store->put(each + "object", ""));
  ASSERT_TRUE(store->put(index_folder(id, id) + "object", ""));

  run_until([&] { return !stored(index_folder(id, id)); });
  let_a_round_pass();
  for (const std::string& each : kept) EXPECT_TRUE(stored(each)) << each;
  EXPECT_TRUE(stored(map(node, "land").record.folder));
}

TEST_F(IndexesTest, AnIndexBeyondTheAllowanceFailsItsJobAndGoes) {
  Node& node = indexing_node();
  import(node, "land");
  node.control.context.settings.max_map_bytes_per_user = 7;
  const std::string id = ask(node, {{"raster", "land"}});
  const Order order = build(node, id);
  EXPECT_NE(end_of(node, id).error.message.find("max_map_bytes_per_user"), std::string::npos);
  run_until([&] { return !stored(order.output_folder); });
}

}  // namespace
}  // namespace patchcensus
