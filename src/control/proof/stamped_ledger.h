// The ledger, which also remembers how far the store had come.
//
// If most control nodes, or the only one, are started on an old copy of the store, they agree with
// each other. So each change to the ledger carries the newest stamp that its node had proven. Data
// is proven before the ledger names it, so a store that has those stamps has all that is named. It
// is the store itself, or a copy of it, as after a move (moved_store.h). A take-over makes the
// records void, and a repair of the ledger does not.
#pragma once

#include <mutex>

#include "ledger/owning_ledger.h"
#include "store/cluster_store.h"

namespace patchcensus {

// May be used from many threads.
class StampedLedger final : public KeyValue {
 public:
  StampedLedger(OwningLedger& ledger, ClusterStore& store) : ledger_(ledger), store_(store) {}

  [[nodiscard]] Result<Answer> transact(const Transaction& transaction) override;

  void note_proven(const Stamp& stamp, uint64_t generation);

  // The last one that was noted, unless the ledger has been founded anew since.
  [[nodiscard]] std::optional<Stamp> newest() const;

  // Each process has a record of its own, since one that wakes late must not replace a newer stamp.
  // Those that were there before our first stamp say nothing more once ours is recorded, unless
  // they have changed since. Until the second call gives true, the ledger may hold any of them.
  // They block.
  [[nodiscard]] Result<> note_earlier_processes(uint32_t node);
  [[nodiscard]] bool forget_earlier_processes();

  // These two block, and give Problem::conflict if the store lacks a stamp: this node's newest, or
  // any that the ledger holds. So does the second if the store was left and is now incomplete.
  [[nodiscard]] Result<> check_own_stamp() const;
  [[nodiscard]] Result<> check_recorded_stamps();

  // The same, unless the store has been used since the last move, or is a complete copy.
  [[nodiscard]] Result<> check_complete_if_moved();

 private:
  [[nodiscard]] Result<> check_store_has(const std::vector<Entry>& entries) const;
  [[nodiscard]] Result<> check_complete_if_left(const Entry& last_move);
  [[nodiscard]] Result<> compare_with_ledger(const std::string& instance, bool is_upgrade);

  OwningLedger& ledger_;
  ClusterStore& store_;

  mutable std::mutex mutex_;
  std::optional<Stamp> newest_;
  uint64_t generation_ = 0;  // When that was proven.
  std::optional<Stamp> recorded_;
  std::vector<Entry> earlier_;
  std::string instance_;            // Of the store that last passed check_complete_if_moved().
  bool has_moved_ = false;          // That store was compared, and the ledger does not say so yet.
  Revision checked_move_ = absent;  // The last move before that store passed.
  std::map<std::string, std::string> last_checked_;  // By instance, for those that have not.
};

}  // namespace patchcensus
