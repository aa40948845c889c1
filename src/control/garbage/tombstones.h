// The records that say that something in the store is dead. Each is written in the same transaction
// that takes away the last reference, and the collector removes nothing without one.
//
// Whatever a backup of the ledger can need gets its time in the trash. So a backup that is younger
// than `trash_expiry` finds all its maps, regions and results, and the inputs of its pending jobs.
#pragma once

#include <string>
#include <vector>

#include "control/context.h"

namespace patchcensus {

// From the ledger itself, and not from a mirror. It blocks.
[[nodiscard]] Result<Stored<ClockRecord>> read_clock(KeyValue& ledger);

// For every transaction that dates a record. A node can pause between its plan and its commit while
// the others move the clock, and the record would then be old from its first moment.
[[nodiscard]] Condition clock_is_unmoved(const LiveRecords& live);

// The reading of the ledger's clock until which something that is deleted now can be restored.
[[nodiscard]] uint64_t end_of_trash_time(const ControlSettings& settings, uint64_t clock_ms);

// For the transaction that removes or replaces the name.
[[nodiscard]] Put tombstone_of(const Context& context, const MapRecord& map);
[[nodiscard]] Put tombstone_of(const Context& context, const RegionSetRecord& set);

// The ids of the uploads that a job has taken over. They are in use until it ends.
[[nodiscard]] std::vector<std::string> uploads_of(const JobRecord& job);

[[nodiscard]] Put tombstone_of_upload(const std::string& upload_id, uint64_t due_clock_ms,
                                      const std::string& user = "");

// Requires: the job has a long request.
[[nodiscard]] std::string key_of_requests_tombstone(const JobRecord& job);

// Whether the upload with that tombstone must still be in the store.
[[nodiscard]] bool is_upload_kept(const Entry& tombstone, uint64_t clock_ms);

// Closes an open upload for good, if its record is still at that revision. No job was ever
// acknowledged on it, so it is due at once.
[[nodiscard]] Transaction closing_of_upload(const LiveRecords& live, const std::string& upload_id,
                                            Revision revision);

}  // namespace patchcensus
