// Compares the members' whole databases, by the hash that each computes at one revision.
#pragma once

#include <optional>
#include <vector>

#include "ledger/etcd_gateway.h"

namespace patchcensus {

struct Comparison {
  // One for each member, equal for equal contents. Nothing for one that is down, cut off or still
  // a learner, or that a compaction made incomparable.
  std::vector<std::optional<uint64_t>> fingerprints;

  // Among those that answered.
  [[nodiscard]] bool all_agree() const;

  // Whether a majority of all members, this one included, has this one's contents.
  [[nodiscard]] bool is_in_majority(size_t member) const;
};

// Each member reads all its data, and applies no write meanwhile, so they are asked in turn.
// A difference is reported only if it shows several times in a row.
[[nodiscard]] Comparison compare_members(const std::vector<EtcdGateway>& members);

}  // namespace patchcensus
