// Finds flips in the two counters of etcd's records that no seal covers: the revision that created
// a key, and how often the key has been put.
//
// While a database still has two records of a key, each checks the other. Once a compaction has
// left only one, only a memory of it can tell. So each node remembers the counters while the
// members agree. If they later differ in a record, it enters the wrong form in the ledger:
//
//     miscounted/<checksum of the key, the revision and the wrong counters>
//
// That also tells a member which was sent the flip in a snapshot, and has no memory of its own.
#pragma once

#include <filesystem>
#include <map>

#include "ledger/etcd_gateway.h"

namespace patchcensus {

// Of the keys that were put more than once: from the checksum of a key and its revision, to that of
// both and the counters.
using Counters = std::map<uint64_t, uint64_t>;

[[nodiscard]] Result<Counters> read_counters(const EtcdGateway& member);

[[nodiscard]] Result<> save_counters(const std::filesystem::path& file, const Counters& counters);

// Only of records that another member has as the file says, so a file that is stale does no harm.
[[nodiscard]] Result<> enter_changed_counters(const std::filesystem::path& file,
                                              const std::vector<EtcdGateway>& members);

// Requires: the file has passed check_database.
[[nodiscard]] Result<bool> has_wrong_counters(const std::filesystem::path& database);

}  // namespace patchcensus
