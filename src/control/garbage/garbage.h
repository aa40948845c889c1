// Decides which folders of the store are dead. These functions block.
//
// A folder is dead only if a record says so. Each such record has a checksum and names its own
// subject, so damage to a key or a value can hide one but cannot forge one:
//
//     a map or a set of regions    its TrashRecord is due
//     a result                     its job's record says that it expired, and is due
//     what an attempt wrote        its job's record names another attempt, or a failure
//     an upload                    its ClosedUploadRecord is due
//
// A folder with no record stays. The record may be damaged, or newer than a restored backup.
//
// An index is the exception, since losing one costs only time. It is dead once its job is no longer
// pending and no live map lists it. It has no time in the trash, and is never held.
//
// A dead map may still be read by jobs that were submitted before its deletion. They are all in an
// inventory that shows the deletion, because a submission commits only while its map has its name.
// So a folder that is dead and not in use stays so, however late the removal comes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "control/garbage/suspects.h"
#include "control/settings.h"
#include "ledger/live_records.h"
#include "store/store.h"

namespace patchcensus {

struct Inventory {
  std::vector<Suspect> suspects;
  std::set<std::string> folders_in_use;       // Also those in the trash that are not yet due.
  std::set<std::string> kept_folders;         // See kept_folders.h.
  std::set<std::string> held_folders;         // See hold.h.
  std::set<std::string> keys_being_imported;  // Of the maps that pending imports are to make.
  std::set<std::string> purged_ids;           // Of the last purges.
  std::set<std::string> listed_indexes;       // Their folders.
  Table<TrashRecord> due_trash;
  uint64_t clock_ms = 0;
  std::map<uint64_t, uint64_t> steps_ms;  // As in the ClockRecord, and today's for all readings.
  Revision last_change = absent;  // Of a live record, other than by the nodes' routine writes.

  // What the control nodes found dead in their last rounds.
  std::set<std::string> reported_here;
  std::set<std::string> reported_by_others;

  // A record's time is the clock's last reading before the event, which can be up to a step later.
  // Every expiry counts from then, so that nothing goes early.
  [[nodiscard]] uint64_t latest_moment_of(uint64_t reading_ms) const;
};

[[nodiscard]] bool has_passed(Duration span, uint64_t since_clock_ms, uint64_t clock_ms);

// Also closes the uploads that have been open for too long, for the next inventory to find, and
// keeps the maps of pending jobs in the trash.
[[nodiscard]] Result<Inventory> take_inventory(KeyValue& ledger, Store& store,
                                               const ControlSettings& settings);

// The same, but the store is taken to hold what it did then. That is so if `last_change` is as it
// was, apart from late writes.
[[nodiscard]] Result<Inventory> update_inventory(const Inventory& earlier, KeyValue& ledger,
                                                 const ControlSettings& settings);

struct Finding {
  std::vector<std::string> dead_folders;  // That are not in use.

  // Before this, only a purge, the trash or a late write can give it more.
  uint64_t due_clock_ms = UINT64_MAX;
};

// Also marks the suspect's result if that has expired.
[[nodiscard]] Result<Finding> examine(const Suspect& suspect, const Inventory& inventory,
                                      KeyValue& ledger, Store& store,
                                      const ControlSettings& settings);

}  // namespace patchcensus
