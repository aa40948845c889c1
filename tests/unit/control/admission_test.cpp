#include "control/admission/requests.h"
#include "control/maps.h"
#include "ledger/keys.h"
#include "net/sha256.h"
#include "unit/control/control_fixture.h"

namespace patchcensus {
namespace {

using AdmissionTest = ControlTest;

TEST_F(AdmissionTest, ACommitWhoseAnswerIsLostMakesOneJobEvenWithoutAKey) {
  Node& node = add_node();
  finish(node, submit_import(node));
  node.line.answers_to_lose = 2;
  const std::string id = submit_census(node).value().job.id;
  EXPECT_EQ(jobs_in_ledger(), 2);

  node.line.answers_to_lose = 1;
  EXPECT_EQ(finish(node, id).state, JobState::done);
}

TEST_F(AdmissionTest, EditsThatWerePlacedOnAReplacedMapAreOutdated) {
  Node& node = add_node();
  const std::string version = finish(node, submit_import(node)).id;
  const Context& context = node.control.context;
  run_until([&] { return context.live().maps.contains("land"); });
  const Json request = Json::parse(R"({"raster": "land", "edits": {"type": "FeatureCollection",
      "features": [{"type": "Feature", "properties": {"class": 10},
                    "geometry": {"type": "LineString", "coordinates": [[0, 0], [1, 1]]}}]}})");
  StoredRegions placed{.map_versions = {version},
                       .request_tail = std::make_shared<const std::string>("\nedits")};
  EXPECT_TRUE(propose_census(context, admin, request, placed));

  placed.map_versions = {"an earlier one"};
  const auto refused = propose_census(context, admin, request, placed);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(is_about_outdated_regions(refused.error()));
}

TEST_F(AdmissionTest, ABurstOfLongRequestsIsAcceptedInBatchesApartFromItsOneBadJob) {
  Node& node = add_node();
  finish(node, submit_import(node));
  ASSERT_TRUE(submit_census(node, "used"));
  Json request = {{"raster", "land"}};
  for (int code = 1000; code < 1140; ++code) request["reclass"][std::to_string(code)] = code + 1000;
  int answered = 0;
  int accepted = 0;
  for (int i = 0; i < 300; ++i) {
    const std::string key = i == 150 ? "used" : std::to_string(i);
    node.control.admission.submit({admin, key, false, request}, [&](const auto& status) {
      ++answered;
      accepted += status ? 1 : 0;
    });
  }
  run_until([&] { return answered == 300; });
  EXPECT_EQ(accepted, 299);
  std::set<Revision> revisions;
  for (const auto& [id, job] : node.control.context.live().pending) revisions.insert(job.created);
  EXPECT_LT(revisions.size(), 150);
}

TEST_F(AdmissionTest, AKeyFindsItsJobOnAnyNodeThoughTheQueueIsFullAndTheMapIsGone) {
  settings.max_pending_jobs = 1;
  Node& first = add_node();
  Node& second = add_node();
  finish(first, submit_import(first));
  const std::string id = submit_census(first, "key").value().job.id;

  EXPECT_EQ(submit_census(second, "other").error().problem, Problem::overloaded);
  EXPECT_EQ(submit_census(second, "key").value().job.id, id);
  ASSERT_TRUE(await<Revision>(
      [&](auto reply) { delete_map(first.control.context, {admin}, "land", reply); }));
  finish(first, id);
  EXPECT_EQ(submit_census(second, "key").value().job.state, JobState::done);
  EXPECT_EQ(submit(second, {admin, "key", false, {{"raster", "sea"}}}).error().problem,
            Problem::conflict);
}

TEST_F(AdmissionTest, AnOldViewAdmitsNoJobOnADeletedMap) {
  Node& stale = add_node();
  Node& other = add_node();
  finish(stale, submit_import(stale));
  ASSERT_TRUE(identify(other, "secret"));
  stale.line.polls_cut = true;
  ASSERT_TRUE(await<Revision>(
      [&](auto reply) { delete_map(other.control.context, {admin}, "land", reply); }));
  EXPECT_FALSE(submit_census(stale));
  EXPECT_EQ(jobs_in_ledger(), 1);
}

TEST_F(AdmissionTest, AnOldViewAdmitsNoJobFromARevokedToken) {
  Node& stale = add_node();
  Node& other = add_node();
  finish(stale, submit_import(stale));
  Tokens& tokens = other.control.tokens;
  const NewToken token =
      await<NewToken>([&](auto reply) { tokens.create(admin, {.user = "ann"}, reply); }).value();
  const Caller ann = identify(stale, token.secret).value();
  stale.line.polls_cut = true;
  ASSERT_TRUE(await<void>([&](auto reply) { tokens.revoke(admin, token.record.id, reply); }));
  EXPECT_FALSE(submit(stale, {ann, "", false, {{"raster", "land"}}}));
  EXPECT_EQ(jobs_in_ledger(), 1);
}

TEST_F(AdmissionTest, AJobThatLacksAnOutputItAskedForIsNotDone) {
  Node& node = add_node();
  finish(node, submit_import(node));
  makes_outputs = false;
  const auto status = submit(node, {admin, "", false, {{"raster", "land"}, {"patches", true}}});
  EXPECT_EQ(finish(node, status.value().job.id).state, JobState::failed);
}

Json long_request() {
  Json request = {{"raster", "land"}, {"patches", true}};
  for (int code = 1'000; code < 7'000; ++code) request["patch_classes"].push_back(code);
  return request;
}

TEST_F(AdmissionTest, ALongRequestReachesTheWorkersButNotTheLedger) {
  Node& node = add_node();
  finish(node, submit_import(node));
  const std::string id = submit(node, {admin, "key", false, long_request()}).value().job.id;
  EXPECT_LT(etcd.get("live/jobs/" + id).value()->value.size(), 2'000);
  run_until([&] { return node.runner.orders.contains(id); });
  const std::string& request = node.runner.orders.at(id).order.request;
  EXPECT_EQ(Json::parse(request)["patch_classes"], long_request()["patch_classes"]);

  EXPECT_EQ(submit(node, {admin, "key", false, long_request()}).value().job.id, id);
  run_until([&] { return node.control.context.live().uploads.empty(); });
}

TEST_F(AdmissionTest, AJobWhoseStoredRequestIsDamagedFailsAndSaysSo) {
  Node& node = add_node();
  finish(node, submit_import(node));
  node.runner.workers.clear();
  ASSERT_TRUE(identify(node, "secret"));
  const JobRecord job = submit(node, {admin, "", false, long_request()}).value().job;
  ASSERT_TRUE(store->put(job.request_key, "something else"));
  node.runner.workers = {"worker"};
  EXPECT_EQ(end_of(node, job.id).error.problem, Problem::damaged);
}

TEST_F(AdmissionTest, EndedJobsCountAgainstTheirUsersShareOnEveryNode) {
  Node& first = add_node();
  first.control.context.surroundings.ledger_space = [] {
    return LedgerSpace{.quota_bytes = 4 * 10 * LedgerQuota::record_bytes + 100};
  };
  finish(first, submit_import(first));
  const std::string id = submit_census(first, "key").value().job.id;
  finish(first, id);
  // The token, the map and two jobs leave room for six more.
  for (int left = 6; left > 0; --left) finish(first, submit_census(first).value().job.id);
  EXPECT_EQ(submit_census(first).error().problem, Problem::overloaded);

  Node& second = add_node();
  second.control.context.surroundings.ledger_space =
      first.control.context.surroundings.ledger_space;
  EXPECT_EQ(submit_census(second).error().problem, Problem::overloaded);
  EXPECT_EQ(submit_census(second, "key").value().job.id, id);
  const NewToken token = await<NewToken>([&](auto reply) {
                           second.control.tokens.create(admin, {.user = "ann"}, reply);
                         }).value();
  const Caller ann = identify(second, token.secret).value();
  EXPECT_TRUE(submit(second, {ann, "", false, {{"raster", "land"}}}));
}

TEST_F(AdmissionTest, AUserWhoseMapsFillTheirRoomCanOnlyReplaceOrDeleteThem) {
  settings.max_map_bytes_per_user = 2'000 * 2'000 + 1;  // What `land` reserves.
  Node& node = add_node();
  finish(node, submit_import(node));
  const Json another = Json::parse(R"({"name": "sea", "synth": {"size": [2000, 2000]}})");
  EXPECT_EQ(submit(node, {admin, "", true, another}).error().problem, Problem::conflict);
  EXPECT_TRUE(check_room_for_map(node.control.context, "ann", "sea", 0));
  EXPECT_EQ(finish(node, submit_import(node, true)).state, JobState::done);
  ASSERT_TRUE(await<Revision>(
      [&](auto reply) { delete_map(node.control.context, {admin}, "land", reply); }));
  EXPECT_TRUE(submit(node, {admin, "", true, another}));
}

TEST_F(AdmissionTest, AnAcceptedImportMayBringItsOwnersMapsToTwiceTheCeilingAndNoFurther) {
  settings.max_map_bytes_per_user = 5'000'000;
  Node& node = add_node();
  finish(node, submit_import(node));
  const Context& context = node.control.context;
  const JobRecord another{.user = admin.user, .map_name = "sea"};
  const uint64_t room = room_for_accepted_map(context, another);
  EXPECT_TRUE(room > 5'000'000 && room < 10'000'000) << room;
  EXPECT_TRUE(check_imported_map_fits(context, another, {.size_bytes = room}));
  EXPECT_FALSE(check_imported_map_fits(context, another, {.size_bytes = room + 1}));
  EXPECT_EQ(room_for_accepted_map(context, {.user = admin.user, .map_name = "land"}), 10'000'000);
  EXPECT_EQ(room_for_accepted_map(context, {.user = "ann", .map_name = "sea"}), 10'000'000);
}

TEST_F(AdmissionTest, SyntheticImportsTakeTheirRoomBeforeTheyRun) {
  settings.max_map_bytes_per_user = uint64_t{1} << 40;
  Node& node = add_node();
  const auto synth = [&](const char* name, int side) {
    return submit(node, {admin, "", true, {{"name", name}, {"synth", {{"size", {side, side}}}}}});
  };
  EXPECT_EQ(synth("absurd", 8'000'000).error().problem, Problem::bad_input);
  EXPECT_EQ(synth("too-large", 2'000'000).error().problem, Problem::conflict);
  EXPECT_TRUE(synth("large", 1'000'000));
  EXPECT_EQ(synth("one-more", 1'000'000).error().problem, Problem::conflict);
}

TEST_F(AdmissionTest, AmongManyMapsANodeSeesAnothersChangeAtOnce) {
  Transaction many;
  for (int i = 0; i < 400; ++i) {
    const MapRecord map{
        .name = std::to_string(i), .has_current_grid = true, .has_judged_codes = true};
    many.puts.push_back({keys::maps + map.name, encode_record(map)});
  }
  Node& first = add_node();
  Node& second = add_node();
  ASSERT_TRUE(first.control.context.key_value.transact(many));
  LedgerSession& ledger = second.control.context.ledger;
  for (int round = 0; round < 3; ++round) {
    const Json request{{"name", "land"}, {"overwrite", true}, {"synth", {{"size", {64, 64}}}}};
    const std::string id = submit(first, {admin, "", true, request}).value().job.id;
    run_until([&] { return ledger.live().pending.contains(id); });
    ASSERT_EQ(finish(first, id).state, JobState::done);
    ASSERT_TRUE(await<void>([&](auto reply) { ledger.catch_up(reply); }));
    EXPECT_EQ(ledger.live().maps.at("land").record.version, id);
  }
}

TEST_F(AdmissionTest, OfTwoImportsToOneNameTheLaterFails) {
  Node& first = add_node();
  Node& second = add_node();
  const std::string winner = submit_import(first);
  const std::string loser = submit_import(second);
  EXPECT_EQ(finish(first, winner).state, JobState::done);
  EXPECT_EQ(finish(second, loser).error.problem, Problem::conflict);
  EXPECT_EQ(find_map({second.control.context.live(), admin}, "land").value().record.version,
            winner);
}

TEST_F(AdmissionTest, AJobHasTheLegendOfTheRecordsThatItWasAcceptedOn) {
  Node& first = add_node();
  finish(first, submit_import(first));
  Node& behind = add_node();
  ASSERT_TRUE(submit_census(behind));
  const auto name_classes = [&](const std::string& word, int classes) {
    Json legend = Json::object();
    for (int code = 0; code < classes; ++code)
      legend[std::to_string(code)] = word + std::string(50, '.');
    ASSERT_TRUE(await<Revision>(
        [&](auto reply) { set_legend(first.control.context, {admin}, "land", legend, reply); }));
  };
  for (const int classes : {60, 1, 0}) {  // Too long for the ledger, short enough, and none.
    name_classes("former", 60);
    ASSERT_TRUE(await<void>([&](auto reply) { behind.control.context.ledger.catch_up(reply); }));
    behind.line.polls_cut = true;
    name_classes("latest", classes);
    // The first job has had the node count its user's share, so this is judged on the old view.
    const std::string id =
        await<JobStatus>([&](auto reply) {
          behind.control.admission.submit({admin, "", false, {{"raster", "land"}}}, reply);
          behind.line.polls_cut = false;
        })
            .value()
            .job.id;
    run_until([&] { return behind.runner.orders.contains(id); });
    const std::string& request = behind.runner.orders.at(id).order.request;
    EXPECT_EQ(request.find("former"), std::string::npos);
    EXPECT_EQ(request.find("latest") != std::string::npos, classes > 0);
    run_until([&] { return behind.control.context.live().uploads.empty(); });
  }
}

TEST_F(ControlTest, AKeyThatVersion020StoredStillKnowsItsRequest) {
  Node& node = add_node();
  finish(node, submit_import(node));
  const Json request = Json::parse(R"({"raster": "land", "group": {"b": 1, "a": 2}})");
  const std::string job = submit(node, {admin, "key", false, request}).value().job.id;
  const RetryRecord earlier{
      .job_id = job, .request_hash = sha256_of(R"(census{"group":{"a":2,"b":1},"raster":"land"})")};
  ASSERT_TRUE(etcd.transact(
      {.puts = {{etcd.list(keys::retries).value().at(0).key, encode_record(earlier)}}}));
  EXPECT_EQ(submit(node, {admin, "key", false, request}).value().job.id, job);
  EXPECT_EQ(submit(node, {admin, "key", false, {{"raster", "land"}}}).error().problem,
            Problem::conflict);
}

}  // namespace
}  // namespace patchcensus
