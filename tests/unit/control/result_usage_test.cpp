#include <gmock/gmock.h>

#include "control/garbage/trash.h"
#include "control/store_layout.h"
#include "unit/control/collector_fixture.h"

namespace patchcensus {
namespace {

TEST_F(CollectorTest, AUserWhoseResultsFillTheirRoomMustGiveOneUp) {
  settings.max_result_bytes_per_user = 10'000;
  settings.census_slots = settings.small_census_slots = 1;
  Node& node = add_node();
  finish(node, submit_import(node));
  const std::string large =
      submit(node, {admin, "", false, {{"raster", "land"}, {"patches", true}}}).value().job.id;
  const std::string running = submit_census(node).value().job.id;
  const std::string queued = submit_census(node).value().job.id;
  const auto& order = node.runner.orders.at(large).order;
  const std::string folder = order.output_folder;
  ASSERT_TRUE(store->put(folder + "1.patches", std::string(10'000, 'x')));
  finish(node, large);

  const auto has_room = [&](Node& asked, const std::string& user) {
    return asked.control.context.result_usage.check_room(user, settings).has_value();
  };
  run_until([&] { return !has_room(node, admin.user); });
  EXPECT_EQ(submit_census(node).error().problem, Problem::conflict);
  EXPECT_TRUE(has_room(node, "ann"));
  EXPECT_EQ(finish(node, running).state, JobState::done);
  EXPECT_THAT(end_of(node, queued).error.message, testing::HasSubstr("trash purge"));
  Node& other = add_node();
  run_until([&] { return !has_room(other, admin.user); });

  const auto purge = [&](const Caller& caller) {
    return await<void>(
        [&](auto reply) { purge_from_trash(node.control.context, {caller}, large, reply); });
  };
  EXPECT_EQ(purge({.user = "ann"}).error().problem, Problem::denied);
  ASSERT_TRUE(purge(admin));
  EXPECT_TRUE(submit_census(node));
  EXPECT_TRUE(submit_census(other));
  run_until([&] { return !stored(folder) && has_room(other, admin.user); });
}

}  // namespace
}  // namespace patchcensus
