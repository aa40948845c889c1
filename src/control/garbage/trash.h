// Brings back a deleted or replaced map or set of regions, or an expired result.
//
// Nothing is moved in the store, where a move may be a copy of terabytes. The objects stay in place
// until their tombstone is due, so to restore them is one transaction. It is conditional on the
// ledger's clock, so it cannot commit after a collector has seen that the tombstone is due.
#pragma once

#include "control/name_change.h"

namespace patchcensus {

struct TrashItem {
  std::string id;
  TrashRecord record;
  uint64_t left_ms = 0;        // Of the cluster's running time.
  Revision revision = absent;  // Of the delete. An item that is deleted again has another.
};

// What the caller can still restore, newest first, or else what lacked objects at the last
// take-over. Expired results are not listed.
[[nodiscard]] std::vector<TrashItem> list_trash(const LiveRecords& live, const Caller& caller,
                                                bool lack_objects = false);

// `id` is an item's, or that of a job whose result has expired. An empty `name` means the old one.
// The name must be free in any case, so `if_revision` is the item's, and 0 is not looked at.
// `free_since` is for that name (control/freed_names.h).
void restore_from_trash(Context& context, const NameChange& change, const std::string& id,
                        const std::string& name, const Reply<>& reply);

// Gives up an item before its time, to make room. `if_revision` is the item's, or `absent` if the
// id must not be that of an item. A result must then be as it was at `free_since`.
void purge_from_trash(Context& context, const NameChange& change, const std::string& id,
                      const Reply<>& reply);

// Whether the user may store more. Deleting is never refused, so this is what bounds the trash.
[[nodiscard]] Result<> check_room_in_trash(const Context& context, const std::string& user);

}  // namespace patchcensus
