// Reads the end of a stopped etcd member's write-ahead log. Asking the member itself would be too
// late: once it runs, it votes.
//
// A file of the log is a series of  length (8 bytes) | record | padding,  and then zeros. A record
// is a protocol buffer of a type, some data, and the CRC-32C of all the data so far.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "ledger/etcd_gateway.h"

namespace patchcensus {

// Where the log in etcd's data folder ends: at zero if there is none, and before any damage.
[[nodiscard]] LogPosition end_of_raft_log(const std::filesystem::path& data_dir);

// Problem::damaged if a file of the log fails its checksums in a way that no crash explains.
[[nodiscard]] Result<> check_raft_log(const std::filesystem::path& data_dir);

// Moves the member to `term`, unless it is there already, and leaves its entries as they are.
// Requires: the log is sound.
[[nodiscard]] Result<> raise_raft_term(const std::filesystem::path& data_dir, uint64_t term);

// Declares the whole log committed, and moves the member to `term`. etcd notes its commits
// lazily, and when forced to go on alone it drops whatever lies beyond the last note. One entry is
// added, which gives the member the vote: a learner that drops the others would leave no voter.
[[nodiscard]] Result<> commit_raft_log(const std::filesystem::path& data_dir, uint64_t term);

}  // namespace patchcensus
