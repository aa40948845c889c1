// The ledger, which also remembers how far the store had come.
//
// If most control nodes, or the only one, are started on an old copy of the store, they agree with
// each other. So each change to the ledger carries the newest stamp that its node had proven. Data
// is proven before the ledger names it, so a store that has those stamps has all that is named. It
// is the store itself, or a copy of it, as after a move (store_place.h). A take-over makes the
// records void, and a repair of the ledger does not.
#pragma once

#include <mutex>

#include "control/proof/store_place.h"
#include "ledger/owning_ledger.h"
#include "store/cluster_store.h"

namespace patchcensus {

// May be used from many threads.
class StampedLedger final : public KeyValue {
 public:
  StampedLedger(OwningLedger& ledger, Store& store, StorePlace& place)
      : ledger_(ledger), store_(store), place_(place) {}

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
  // any that the ledger holds. The second also calls StorePlace::check_if_left, and
  // sees that `fresh` lies beside the newest.
  [[nodiscard]] Result<> check_own_stamp() const;
  [[nodiscard]] Result<> check_recorded_stamps(const std::optional<Stamp>& fresh = {});

 private:
  [[nodiscard]] Result<> check_store_has(const std::vector<Entry>& entries,
                                         const std::optional<Stamp>& fresh) const;

  OwningLedger& ledger_;
  Store& store_;
  StorePlace& place_;

  mutable std::mutex mutex_;
  std::optional<Stamp> newest_;
  uint64_t generation_ = 0;  // When that was proven.
  std::optional<Stamp> recorded_;
  std::vector<Entry> earlier_;
};

}  // namespace patchcensus
