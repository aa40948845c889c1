#pragma once

#include "control/garbage/tombstones.h"
#include "control/store_layout.h"
#include "unit/control/control_fixture.h"

namespace patchcensus {

class CollectorTest : public ControlTest {
 protected:
  CollectorTest() {
    settings.collect_every = std::chrono::milliseconds(250);
    settings.trash_expiry = {};
  }

  // Rounds follow one another, so after two have each removed a bait, one has run from end to end.
  void let_a_round_pass() {
    ASSERT_TRUE(etcd.transact({.puts = {tombstone_of_upload("bait", 0)}}));
    for (int round = 0; round < 2; ++round) {
      ASSERT_TRUE(store->put("uploads/bait/object", ""));
      run_until([&] { return !stored("uploads/bait/"); });
    }
  }
};

}  // namespace patchcensus
