#include "control/garbage/visits.h"

#include <gtest/gtest.h>

#include "control/store_layout.h"

namespace patchcensus {
namespace {

class VisitsTest : public testing::Test {
 protected:
  VisitsTest() {
    for (const char* id : {"a", "b", "c", "d", "e"})
      inventory.suspects.push_back({results_area, id});
  }

  std::string round_of(size_t most_visits) {
    visits.begin_round(inventory);
    std::string ids;
    while (ids.size() < most_visits) {
      const auto suspect = visits.next();
      if (!suspect) break;
      ids += suspect->id;
    }
    return ids;
  }

  Inventory inventory;
  Visits visits;
};

TEST_F(VisitsTest, ASweepThatWasCutShortGoesOnInTheNextRound) {
  EXPECT_EQ(round_of(2), "ab");
  EXPECT_EQ(round_of(2), "cd");
  EXPECT_EQ(round_of(99), "eabcd");
}

TEST_F(VisitsTest, WhatIsNewOrDeadTakesEverySecondTurn) {
  EXPECT_EQ(round_of(1), "a");
  inventory.suspects.push_back({uploads_area, "U"});
  inventory.suspects.push_back({results_area, "N"});
  EXPECT_EQ(round_of(4), "UbNc");

  inventory.purged_ids = {"a"};
  EXPECT_EQ(round_of(2), "ad");
  inventory.purged_ids.clear();
  inventory.reported_by_others = {result_folder("b", "lost")};
  EXPECT_EQ(round_of(2), "be");
}

TEST_F(VisitsTest, ASettledFolderWaitsUntilItIsDueOrPurged) {
  EXPECT_EQ(round_of(99), "abcde");
  for (const Suspect& suspect : inventory.suspects)
    visits.settle(suspect, suspect.id == "c" ? 10 : 20);
  EXPECT_EQ(round_of(99), "");
  inventory.clock_ms = 10;
  EXPECT_EQ(round_of(99), "c");
  inventory.purged_ids = {"a"};
  EXPECT_EQ(round_of(99), "ac");

  // The ledger no longer names every purge since the last round.
  for (int id = 0; id < 256; ++id) inventory.purged_ids.insert(std::to_string(id));
  EXPECT_EQ(round_of(99).size(), 5);
}

TEST_F(VisitsTest, SettledFoldersTakeTurnsForTheSakeOfLateWrites) {
  EXPECT_EQ(round_of(99), "abcde");
  for (const Suspect& suspect : inventory.suspects) visits.settle(suspect, UINT64_MAX);
  std::string ids;
  for (int round = 0; round < 3; ++round) {
    visits.begin_round(inventory, 2);
    while (const auto suspect = visits.next()) ids += suspect->id;
  }
  EXPECT_EQ(ids, "abcdea");
}

}  // namespace
}  // namespace patchcensus
