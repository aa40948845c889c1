// A copy that was broken off can have every stamp, and still lack much of the data. So a node
// trusts its store only if the ledger says that the cluster uses that *place*
// (ClusterStore::place), or once it has checked all of it there (check/store_check.h).
//
// Each node's record of its stamp names its place. Nodes may reach one bucket at several endpoints,
// so several places can be in use. A *move* ends the use of all earlier ones: a store that was left
// may since have been brought up to date only in part.
#pragma once

#include <mutex>
#include <set>

#include "control/check/store_check.h"
#include "ledger/records.h"
#include "store/cluster_store.h"

namespace patchcensus {

// May be used from many threads.
class StorePlace {
 public:
  StorePlace(KeyValue& ledger, ClusterStore& store, Loop& loop)
      : ledger_(ledger), store_(store), loop_(loop) {}

  // Each makes a step of the check, if one is needed. They give Problem::unavailable until it has
  // come to its end, and Problem::conflict while it names a loss that nobody has accepted. The
  // first is for a store that may have changed its place, and the second for a ledger that may
  // have noted a move. `stamps` are its entries under keys::stamps. They block.
  [[nodiscard]] Result<> check_if_elsewhere();
  [[nodiscard]] Result<> check_if_left(const std::vector<Entry>& stamps);

  [[nodiscard]] bool is_checking() const;

  // The store lacks a stamp, so an earlier check says nothing about how it catches up.
  void on_fallen_behind();

  // Whether this node is at a new place, and its next change is to note that as a move.
  [[nodiscard]] bool has_moved() const;

  // A node at that place has found our fresh stamp. If it is in use, ours is only another address
  // of the same store, and the others need check nothing.
  void on_shared_with(const std::string& place);

  // What a change is to say of the place, beside the stamp.
  struct Note {
    StampRecord record;
    std::optional<Put> move;
  };
  [[nodiscard]] Note note() const;
  void on_committed(const Note& note);

 private:
  // A place, and the last move that the ledger had noted.
  using Occasion = std::pair<std::string, Revision>;

  [[nodiscard]] Result<> check(const std::string& place, const std::vector<Entry>& stamps);
  [[nodiscard]] Result<> step(const Occasion& occasion);

  KeyValue& ledger_;
  ClusterStore& store_;
  Loop& loop_;

  mutable std::mutex mutex_;
  Occasion trusted_;
  bool has_fallen_behind_ = false;  // Since then.
  bool has_moved_ = false;
  std::set<std::string> places_in_use_;  // Then.
  Occasion checking_;
  std::shared_ptr<const StoreCheck> check_;
};

}  // namespace patchcensus
