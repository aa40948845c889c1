#include "ledger/comparison.h"

#include <algorithm>
#include <map>
#include <thread>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Undamaged members can differ once, if an idle ledger gets a write in the middle of a comparison.
// So a difference must show this many times.
constexpr int tries = 3;
constexpr auto pause_between_tries = 50ms;

constexpr uint64_t hashed_bytes_per_second = 20 << 20;  // At the least.

constexpr uint64_t lacks_revision = ~uint64_t{0};  // No hash is so large.

Result<RecordsHash> hash_of(const EtcdGateway& member, Revision revision) {
  TRY_ASSIGN(const MemberStatus status, member.status());
  // This read makes it apply all that is committed, so only a damaged member lacks the revision.
  TRY_ASSIGN(const Revision reached, member.reach_quorum());
  if (reached < revision) return RecordsHash{.hash = lacks_revision};
  return member.hash_records(revision,
                             std::chrono::seconds(2 + status.file_bytes / hashed_bytes_per_second));
}

Comparison compare_once(const std::vector<EtcdGateway>& members) {
  std::vector<size_t> reachable;
  Revision newest = absent;
  for (size_t member = 0; member < members.size(); ++member) {
    if (const auto revision = members[member].reach_quorum()) {
      reachable.push_back(member);
      newest = std::max(newest, *revision);
    }
  }
  std::map<size_t, RecordsHash> hashes;
  std::map<Revision, int> members_by_compaction;
  for (const size_t member : reachable) {
    const auto hash = hash_of(members[member], newest);
    if (hash) hashes[member] = *hash;
    if (hash && hash->hash != lacks_revision) ++members_by_compaction[hash->compacted];
  }
  const auto usual = std::ranges::max_element(members_by_compaction, {},
                                              [](const auto& entry) { return entry.second; });
  Comparison comparison{std::vector<std::optional<uint64_t>>(members.size())};
  for (const auto& [member, hash] : hashes) {
    if (hash.hash == lacks_revision || hash.compacted == usual->first) {
      comparison.fingerprints[member] = hash.hash;
    }
  }
  return comparison;
}

}  // namespace

bool Comparison::all_agree() const {
  const auto& any = *std::ranges::max_element(fingerprints);
  return std::ranges::all_of(fingerprints, [&](const auto& each) { return !each || each == any; });
}

bool Comparison::is_in_majority(size_t member) const {
  const size_t equal = std::ranges::count(fingerprints, fingerprints[member]);
  return fingerprints[member] && 2 * equal > fingerprints.size();
}

Comparison compare_members(const std::vector<EtcdGateway>& members) {
  for (int tried = 1;; ++tried) {
    Comparison comparison = compare_once(members);
    if (comparison.all_agree() || tried == tries) return comparison;
    std::this_thread::sleep_for(pause_between_tries);
  }
}

}  // namespace patchcensus
