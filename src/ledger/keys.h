// Where each record lives in the ledger.
//
// What is under "live/" stays small, and every control node mirrors it. The rest is kept for
// months, and is read one key or one page at a time.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "ledger/key_value.h"

namespace patchcensus::keys {

inline const std::string live = "live/";
inline const std::string pending = "live/jobs/";         // + job id: a JobRecord.
inline const std::string maps = "live/maps/";            // + name: a MapRecord.
inline const std::string region_sets = "live/regions/";  // + name: a RegionSetRecord.
inline const std::string tokens = "live/tokens/";        // + hash of the secret: a TokenRecord.
inline const std::string uploads = "live/uploads/";      // + upload id: an UploadRecord.
inline const std::string trash = "live/trash/";       // + map version or upload id: a TrashRecord.
inline const std::string heartbeats = "live/beats/";  // + control node's name: a HeartbeatRecord.
inline const std::string removed = "live/removed/";   // + slot: a key that is gone. See mirror.h.
inline const std::string clock = "live/clock";        // A ClockRecord. The ledger's first write.
inline const std::string purges = "live/purges";      // A PurgesRecord, once a result was purged.
inline const std::string named = "live/named";    // Nothing. See with_note_of_names in mirror.h.
inline const std::string marked = "live/marked";  // A MarkedRecord.

inline const std::string ended = "ended/";      // + job id: a JobRecord.
inline const std::string closed = "closed/";    // + upload id: a ClosedUploadRecord.
inline const std::string garbage = "garbage/";  // + control node's name: a GarbageRecord.
inline const std::string stamps = "stamps/";    // + node's number + "_" + process: a StampRecord.

inline const std::string usage = "usage/";  // + a date in UTC: a UsageRecord.
inline const std::string freed = "freed/";  // + a deleted name's key: a FreedRecord.

inline const std::string spare_clock = "spare-clock";  // See control/spare_clock.h.

// + hash of a place + "/" + flaw + "/" + an object's key: nothing. See control/check/losses.h.
inline const std::string accepted = "accepted/";

// A ClockRecord: when a background check of the store last came to its end, or the first began.
inline const std::string store_checked = "store-checked";

inline const std::string hold = "hold";  // A HoldRecord, if the ledger was ever restored.

inline const std::string cluster = "cluster";  // The id of the cluster. Version 0.2.0 wrote none.

inline const std::string compacted = "compacted";  // Written only to make etcd commit.

// + user + "/" + hash of an Idempotency-Key: a RetryRecord.
inline const std::string retries = "retries/";
[[nodiscard]] std::string retries_of(std::string_view user);

// + user + "/" + hash of an Idempotency-Key: a ReceiptRecord.
inline const std::string receipts = "receipts/";
[[nodiscard]] std::string receipts_of(std::string_view user);

// An index of one user's jobs, or of everybody's, with the newest first. Each value is a job's id.
inline constexpr std::string_view everybody = "*";
[[nodiscard]] std::string history_of(std::string_view user);
[[nodiscard]] std::string history_entry(std::string_view user, int64_t submitted_ms,
                                        std::string_view job_id);

[[nodiscard]] bool writes_more_than_a_heartbeat(const Transaction& transaction);

}  // namespace patchcensus::keys
