// Looks for damage in etcd's files without running etcd, which would vote as soon as it ran.
//
// These checks find a flipped bit in any key or value, and in nearly all of what surrounds them.
// They cannot judge a few of etcd's own counters, such as the revision that created a key, or a
// removal that now names another key that exists. Those are left to the comparison between members
// (comparison.h).
#pragma once

#include <filesystem>

#include "base/result.h"

namespace patchcensus {

// Both fail with Problem::damaged, and a phrase that can follow "is damaged: ". Given a cluster's
// id, they fail with Problem::conflict if the ledger names another.

// For a member's database file, or a snapshot or backup of it.
[[nodiscard]] Result<> check_database(const std::filesystem::path& file,
                                      const std::string& cluster_id = "");

// For all of a stopped member's files. A folder that is missing or empty is not damaged.
[[nodiscard]] Result<> check_member_files(const std::filesystem::path& data_dir,
                                          const std::string& cluster_id = "");

}  // namespace patchcensus
