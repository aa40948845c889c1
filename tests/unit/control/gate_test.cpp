#include "control/gate.h"

#include <gmock/gmock.h>
#include <latch>

#include "net/asio_loop.h"

namespace patchcensus {
namespace {

TEST(Gate, OneUsersBacklogLeavesTheSparePlaceToAnother) {
  AsioLoop loop(8);
  Gate gate(loop, 3, /*spare=*/1);
  std::latch anns_done(1);
  std::string order;
  const auto wait_for_ann = [&] {
    anns_done.wait();
    return 'e';
  };
  const auto note = [&](char user) {
    order += user;
    if (user == 'a') anns_done.count_down();
    if (order.size() == 6) loop.stop();
  };
  for (int i = 0; i < 5; ++i) gate.offload("eve", wait_for_ann, note);
  gate.offload("ann", [] { return 'a'; }, note);
  loop.run();
  EXPECT_EQ(order, "aeeeee");
}

// Ten calls of each of `busy` wait for the newcomer's, which comes last.
void expect_a_place_for(const std::string& newcomer, const std::vector<std::string>& busy) {
  AsioLoop loop(32);
  Gate gate(loop, 8, /*spare=*/2);
  std::latch has_passed(1);
  size_t left = 10 * busy.size();
  const auto wait = [&] {
    has_passed.wait();
    return true;
  };
  for (const std::string& user : busy) {
    for (int i = 0; i < 10; ++i)
      gate.offload(user, wait, [&](bool) { --left == 0 ? loop.stop() : void(); });
  }
  gate.offload(newcomer, [] { return true; }, [&](bool) { has_passed.count_down(); });
  loop.run();
  EXPECT_EQ(left, 0);
}

TEST(Gate, TwoUsersLeaveAPlaceToAThird) {
  expect_a_place_for("ann", {"eve", "mallory"});
}

TEST(Gate, OneVisitorLeavesPlacesToTheOthersOfItsUser) {
  expect_a_place_for(Gate::visitor_of("portal", "ann"), {Gate::visitor_of("portal", "eve")});
}

TEST(Gate, VisitorsTakeTurns) {
  AsioLoop loop(4);
  Gate gate(loop, 1);
  std::string order;
  for (const char visitor : std::string("eeemmma")) {
    gate.offload(
        Gate::visitor_of("portal", {visitor}), [visitor] { return visitor; },
        [&](char same) {
          if ((order += same).size() == 7) loop.stop();
        });
  }
  loop.run();
  EXPECT_EQ(order, "eemaemm");
}

}  // namespace
}  // namespace patchcensus
