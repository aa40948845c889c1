// A restored ledger removes nothing that another history may need, until the trash's time is over.
#include "control/garbage/hold.h"

#include "control/garbage/garbage.h"
#include "control/garbage/trash.h"
#include "control/maps.h"
#include "ledger/keys.h"
#include "unit/control/collector_fixture.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Folders = std::set<std::string>;

// The clock moves only when the test sets it.
class HoldTest : public ControlTest {
 protected:
  HoldTest() {
    settings.collect_every = 1h;
    settings.trash_expiry = 10h;
  }

  void put(const std::string& key, const auto& record) {
    ASSERT_TRUE(etcd.transact({.puts = {{key, encode_record(record)}}}));
  }
  void fill(const Folders& folders) {
    for (const std::string& folder : folders) ASSERT_TRUE(store->put(folder + "geojson", ""));
  }
  Folders dead_at(std::chrono::hours clock) {
    put(keys::clock, ClockRecord{static_cast<uint64_t>(clock / 1ms)});
    const Inventory inventory = take_inventory(etcd, *store, settings).value();
    Folders dead;
    for (const Suspect& suspect : inventory.suspects) {
      const auto found = examine(suspect, inventory, etcd, *store, settings).value().dead_folders;
      dead.insert(found.begin(), found.end());
    }
    return dead;
  }
  static TrashRecord regions_due_at(const std::string& id, std::chrono::hours clock) {
    return {.folder = upload_folder(id),
            .due_clock_ms = static_cast<uint64_t>(clock / 1ms),
            .region_set = {.name = id, .upload_id = id}};
  }
};

TEST_F(HoldTest, WhatWasThereAtATakeOverStaysForTheTimeOfTheTrash) {
  put(keys::ended + "rerun", JobRecord{.id = "rerun", .state = JobState::done, .attempt = "ours"});
  put(keys::ended + "old", JobRecord{.id = "old",
                                     .state = JobState::done,
                                     .attempt = "a",
                                     .expired = true,
                                     .due_clock_ms = 1});
  put(keys::closed + "input", ClosedUploadRecord{"input"});
  put(keys::trash + "set", regions_due_at("set", 1h));
  const Folders held{result_folder("rerun", "theirs"), result_folder("old", "a"),
                     upload_folder("input"), upload_folder("set")};
  fill(held);
  ASSERT_TRUE(hold_present_folders(*store, "first"));
  put(keys::closed + "later", ClosedUploadRecord{"later"});
  fill({upload_folder("later")});
  EXPECT_EQ(dead_at(100h), Folders{upload_folder("later")});
  EXPECT_EQ(dead_at(110h), Folders{upload_folder("later")});
  EXPECT_EQ(dead_at(111h).size(), held.size() + 1);

  ASSERT_TRUE(hold_present_folders(*store, "second"));
  EXPECT_EQ(dead_at(112h), Folders());
}

TEST_F(HoldTest, TheTrashKeepsWhatIsWholeAsLongAndOffersNothingElse) {
  Node& node = add_node();
  put(keys::trash + "whole", regions_due_at("whole", 2h));
  put(keys::trash + "gone", regions_due_at("gone", 2h));
  fill({upload_folder("whole")});
  ASSERT_TRUE(hold_present_folders(*store, "first"));
  ASSERT_TRUE(take_inventory(etcd, *store, settings));
  ASSERT_TRUE(await<void>([&](auto reply) { node.control.context.ledger.catch_up(reply); }));
  const auto items = list_trash(node.control.context.live(), admin);
  ASSERT_EQ(items.size(), 1);
  EXPECT_EQ(items[0].id, "whole");
  EXPECT_GE(items[0].left_ms, 10h / 1ms);
}

TEST_F(HoldTest, APurgeStillFreesTheStore) {
  Node& node = add_node();
  const JobRecord import = finish(node, submit_import(node));
  Json request = {{"raster", "land"}};
  for (int code = 1000; code < 1300; ++code) request["reclass"][std::to_string(code)] = 1;
  const JobRecord census = finish(node, submit(node, {admin, "", false, request}).value().job.id);
  Context& context = node.control.context;
  ASSERT_TRUE(await<Revision>([&](auto reply) { delete_map(context, {admin}, "land", reply); }));
  ASSERT_TRUE(hold_present_folders(*store, "first"));
  for (const std::string& id : {import.id, census.id}) {
    ASSERT_TRUE(await<void>([&](auto reply) { purge_from_trash(context, {admin}, id, reply); }));
  }
  EXPECT_EQ(dead_at(0h), (Folders{map_folder(import.id, import.attempt),
                                  result_folder(census.id, census.attempt),
                                  upload_folder(uploads_of(census).at(0))}));
}

}  // namespace
}  // namespace patchcensus
