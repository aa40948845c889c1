// B76: a record's time counts from its commit, however long its node has paused before that.
#include "control/maps.h"
#include "ledger/keys.h"
#include "unit/control/collector_fixture.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class LateCommitTest : public CollectorTest {
 protected:
  static constexpr uint64_t pause_ms = 3'600'000;

  // The other nodes move the clock just before the first transaction that writes such a key
  // arrives.
  void pause_before_writing(Node& node, const std::string& prefix) {
    node.line.holds_up = [this, prefix](const Transaction& transaction) {
      const auto is_it = [&](const Put& put) { return put.key.starts_with(prefix); };
      if (std::ranges::any_of(transaction.puts, is_it) && !has_paused_.exchange(true)) {
        EXPECT_TRUE(etcd.transact({.puts = {{keys::clock, encode_record(ClockRecord{pause_ms})}}}));
      }
      return false;
    };
    node.line.holds_up_writes = true;
  }

  template <class Record>
  Record first_under(const std::string& prefix) {
    return decode_record<Record>(etcd.list(prefix).value().at(0)).value().record;
  }

 private:
  std::atomic<bool> has_paused_ = false;
};

TEST_F(LateCommitTest, ADeletedMapHasItsWholeTimeInTheTrash) {
  settings.trash_expiry = 10min;
  Node& node = add_node();
  finish(node, submit_import(node));
  pause_before_writing(node, keys::trash);
  ASSERT_TRUE(await<Revision>(
      [&](auto reply) { delete_map(node.control.context, {admin}, "land", reply); }));
  EXPECT_GT(first_under<TrashRecord>(keys::trash).due_clock_ms, pause_ms);
  EXPECT_GE(first_under<ReceiptRecord>(keys::receipts).made_clock_ms, pause_ms);
  EXPECT_GE(first_under<FreedRecord>(keys::freed).made_clock_ms, pause_ms);
}

TEST_F(LateCommitTest, SoHasAMapThatAnImportReplaces) {
  settings.trash_expiry = 10min;
  Node& node = add_node();
  finish(node, submit_import(node));
  pause_before_writing(node, keys::trash);
  EXPECT_GE(finish(node, submit_import(node, true)).ended_clock_ms, pause_ms);
  EXPECT_GT(first_under<TrashRecord>(keys::trash).due_clock_ms, pause_ms);
}

TEST_F(LateCommitTest, SoHasAResultThatExpires) {
  settings.result_expiry = 1s;
  settings.trash_expiry = 10min;
  Node& node = add_node();
  const std::string key = keys::ended + finish(node, submit_import(node)).id;
  pause_before_writing(node, key);
  run_until([&] { return first_under<JobRecord>(key).expired; });
  EXPECT_GT(first_under<JobRecord>(key).due_clock_ms, pause_ms);
}

TEST_F(LateCommitTest, AnUploadBeginsWhenItIsCommitted) {
  Node& node = add_node();
  pause_before_writing(node, keys::uploads);
  ASSERT_TRUE(await<std::string>(
      [&](auto reply) { begin_brief_upload(node.control.context, admin, reply); }));
  EXPECT_GE(first_under<UploadRecord>(keys::uploads).begun_clock_ms, pause_ms);
}

}  // namespace
}  // namespace patchcensus
