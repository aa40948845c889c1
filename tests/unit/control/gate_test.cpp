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

}  // namespace
}  // namespace patchcensus
