#include "api/handshake_queue.h"

#include <gmock/gmock.h>

namespace patchcensus {

TEST(HandshakeQueue, AFloodLosesItsOwnOldestAndANewcomerGetsItsTurn) {
  std::deque<std::function<void()>> posted;
  HandshakeQueue queue(3, [&](std::function<void()> call) { posted.push_back(std::move(call)); });
  std::vector<std::string> seen;
  for (const std::string name : {"ann1", "eve1", "eve2", "eve3", "eve4"}) {
    queue.add(name.substr(0, 3), [&seen, name](bool may_go_on) {
      seen.push_back(may_go_on ? name : "no " + name);
      return true;
    });
  }
  for (; !posted.empty(); posted.pop_front()) posted.front()();
  EXPECT_THAT(seen, testing::ElementsAre("no eve1", "no eve2", "ann1", "eve3", "eve4"));
}

TEST(HandshakeQueue, AmongEqualAddressesTheOldestIsLost) {
  HandshakeQueue queue(3, [](const std::function<void()>& /*call*/) {});
  std::string lost;
  for (const std::string address : {"z", "y", "b", "a", "c"}) {
    queue.add(address, [&lost, address](bool /*may_go_on*/) {
      lost += address;
      return true;
    });
  }
  EXPECT_EQ(lost, "zy");
}

}  // namespace patchcensus
