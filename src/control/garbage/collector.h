// Advances the ledger's clock, and removes garbage from the store and the ledger at a gentle pace.
//
// Every node that has seen the clock stand for a step tries to add that step to it, and every node
// makes a round when the clock moves. A node reads the ledger through one member, whose disk may be
// damaged. So it removes a folder only if a second node has also found it dead (garbage.h). The
// other dead folders it reports in the ledger, for a second node to confirm.
//
// A node that could restore nothing from the trash adds no time, so nothing expires while the store
// is away or takes no writes, or while a copy of it is checked.
//
// What is dead in this ledger may be alive in one that has taken over the store. So each step of
// removals first reads that we still own the store, after the listing that found those objects.
//
// While the ledger is at rest, a round goes by the last listing, and calls the store only if
// something is due (journal/cost-at-rest.md).
#pragma once

#include <memory>

#include "control/context.h"
#include "control/garbage/forgetting.h"
#include "control/garbage/visits.h"

namespace patchcensus {

class Collector {
 public:
  explicit Collector(Context& context) : context_(context) {}

  void on_poll();

 private:
  void advance_clock(Duration step);
  void begin_round();
  void once_proven(void (Collector::*step)());
  void take_stock();
  void update_stock();
  void next_suspect();
  void remove_if_confirmed(std::vector<std::string> dead_folders);
  void remove(std::vector<std::string> keys);
  void skip_suspect(const Error& error);
  void report_and_forget();

  Context& context_;
  Revision clock_revision_ = absent;
  Instant clock_seen_;

  bool collecting_ = false;
  bool may_be_full_ = false;  // The store, in this round.
  uint64_t generation_ = 0;   // Of the ledger, when the round began.
  std::shared_ptr<const Inventory> inventory_;
  Instant listed_;   // When the store last was.
  Instant changed_;  // When an inventory last showed a change.
  Visits visits_;
  Instant visit_until_;           // At least, however soon the next round is due.
  bool has_clock_moved_ = false;  // Since the round began.
  bool is_round_due_ = false;
  std::set<std::string> unconfirmed_;  // Each stays until its suspect is gone or visited again.
  LedgerSlice slice_;
};

}  // namespace patchcensus
