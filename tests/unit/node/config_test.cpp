#include "node/config.h"

#include <gmock/gmock.h>

#include "node/etcd_command.h"
#include "node/ports.h"
#include "node/setup.h"
#include "store/files.h"
#include "support/loopback.h"
#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

using testing::HasSubstr;
using testing::Not;

class Setup : public testing::Test {
 protected:
  ScratchFolder folder;
  SetupRequest request{.out = folder.path(),
                       .hosts = {"a.example", "10.0.0.2", "a.example"},
                       .listen = "0.0.0.0",
                       .allow_plain_text = true,
                       .choices = {.store = {.location = "s3://maps/survey",
                                             .endpoint = "http://127.0.0.1:1",
                                             .access_key = "a",
                                             .secret_key = "b"},
                                   .settings = {"pools=200"}}};
  Config common = set_up_cluster(request).value().common;
};

TEST_F(Setup, AWorkerGetsNoWayIntoTheLedgerOrTheApi) {
  const std::string text = read_file(folder.path() / "worker.json").value();
  EXPECT_THAT(text, Not(HasSubstr("PRIVATE KEY")));
  EXPECT_THAT(text, Not(HasSubstr(common.credentials.first_admin_token)));
  const Config worker = load_config(folder.path() / "worker.json", {"control-0", "/w"}).value();
  EXPECT_EQ(worker.dir, "/w");
  EXPECT_EQ(worker.settings.pools, 200);
  EXPECT_FALSE(control_node_number(worker).has_value());
}

TEST_F(Setup, ListeningBeyondLoopbackTakesTlsOrAFlag) {
  request.out /= "second";
  request.allow_plain_text = false;
  EXPECT_THAT(set_up_cluster(request).error().message, HasSubstr("--allow-plain-text"));
  request.choices.tls = true;
  EXPECT_TRUE(set_up_cluster(request));
}

TEST_F(Setup, ControlNodesOnOneHostGetPortsOfTheirOwn) {
  const Config third = load_config(folder.path() / "control-2.json").value();
  EXPECT_EQ(control_node_number(third).value(), 2);
  EXPECT_EQ(api_url(third.control[1], true), "https://10.0.0.2:7420");
  EXPECT_EQ(api_url(third.control[2], false), "http://a.example:7424");
}

TEST_F(Setup, RelativePathsStartFromTheFilesFolder) {
  Config written = common;
  written.dir = "node";
  written.store.ca_file = "s3.pem";
  ASSERT_TRUE(save_config(written, folder.path() / "own.json"));
  const Config read = load_config(folder.path() / "own.json").value();
  EXPECT_EQ(read.dir, folder.path() / "node");
  EXPECT_EQ(read.store.ca_file, folder.path() / "s3.pem");
}

TEST_F(Setup, NeverReplacesAClustersCredentials) {
  EXPECT_THAT(set_up_cluster(request).error().message, HasSubstr("use another folder"));
}

TEST_F(Setup, AMisspeltNameIsRefused) {
  Json json = Json::parse(read_file(folder.path() / "worker.json").value());
  json["settings"]["pool_count"] = 3;
  ASSERT_TRUE(write_file(folder.path() / "worker.json", json.dump()));
  EXPECT_THAT(load_config(folder.path() / "worker.json").error().message,
              HasSubstr("/settings/pool_count"));
}

TEST(Settings, TakeJsonOrPlainTextOfTheRightKind) {
  Settings settings;
  ASSERT_TRUE(change_settings(settings,
                              {R"(import_url_prefixes=["https://a/"])", "etcd_program=/opt/etcd"}));
  EXPECT_EQ(settings.import_url_prefixes.at(0), "https://a/");
  EXPECT_EQ(settings.etcd_program, "/opt/etcd");
  for (const char* wrong : {"pools", "pools=many", "pools=-1", "pools=1.5", "pool=1"}) {
    Settings fresh;
    EXPECT_FALSE(change_settings(fresh, {wrong}).has_value()) << wrong;
  }
}

TEST(Settings, AreJudgedTogether) {
  Settings settings;
  EXPECT_TRUE(change_settings(settings, {"ledger_heartbeat_ms=500", "ledger_election_ms=2500"}));
  EXPECT_FALSE(change_settings(settings, {"ledger_heartbeat_ms=501"}).has_value());
}

TEST(Ports, AreKeptWhileFreeAndReplacedOnceTaken) {
  LoopbackSocket stranger;
  const uint16_t taken = stranger.listen();
  PortReservation reservation;
  uint16_t port = taken;
  ASSERT_TRUE(reservation.keep_or_replace(port));
  EXPECT_NE(port, taken);
  const uint16_t chosen = port;
  ASSERT_TRUE(reservation.keep_or_replace(port));
  EXPECT_EQ(port, chosen);
}

TEST(Ports, LieAboveThoseThatBrowsersRefuseWhereverTheKernelsAre) {
  EXPECT_EQ(range_beside(32'768, 60'999).first, 10'081);
  EXPECT_EQ(range_beside(1'024, 60'999).first, 61'000);
  EXPECT_EQ(range_beside(1'024, 65'535).first, 10'081);
  EXPECT_EQ(range_beside(1'024, 4'999).first, 10'081);
}

// Drawn at random, these would repeat in all but one run in a hundred.
TEST(Ports, OfANodeThatIsDownAreNotGivenToTheNextClusters) {
  std::set<uint16_t> given;
  for (int i = 0; i < 500; ++i) {
    uint16_t port = 0;
    ASSERT_TRUE(PortReservation().keep_or_replace(port));
    ASSERT_TRUE(given.insert(port).second) << port;
  }
}

}  // namespace
}  // namespace patchcensus
