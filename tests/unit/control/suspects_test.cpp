#include "control/scheduling/suspects.h"

#include <gtest/gtest.h>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

TEST(Suspects, DeathsThatMayBeChanceFailAJobOnlyAtTheEighthAndEachDelaysItMore) {
  LiveRecords live;
  live.pending["job"] = {};
  for (int death = 1; death <= 8; ++death) {
    const std::string node = "control-" + std::to_string(death % 3);
    HeartbeatRecord& heartbeat = live.heartbeats[node].record;
    heartbeat.running = {{"job", {}}};
    heartbeat.isolating = death > 2 ? "job" : "";
    Suspects restarted(node);
    restarted.observe(live, Instant());
    heartbeat = {.deaths = restarted.own_deaths()};
    restarted.observe(live, Instant());

    EXPECT_EQ(restarted.contains("job"), death >= 2);
    EXPECT_EQ(restarted.convicted().contains("job"), death == 8);
    EXPECT_EQ(restarted.may_retry("job", Instant(2s)), death <= 4);
  }
}

}  // namespace
}  // namespace patchcensus
