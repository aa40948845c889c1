#include "ledger/damage_check.h"

#include <unordered_set>

#include "ledger/bolt_file.h"
#include "ledger/keys.h"
#include "ledger/protobuf.h"
#include "ledger/raft_log.h"
#include "ledger/sealed_value.h"

namespace patchcensus {
namespace {

// The bucket "key" maps  revision (8 bytes) | '_' | step (8 bytes)  to a record with these fields.
// The key of a removal ends in a further 't', and its record has only the first field.
constexpr size_t revision_key_bytes = 17;
constexpr size_t key_field = 1;
constexpr size_t created_field = 2;
constexpr size_t revision_field = 3;
constexpr size_t puts_field = 4;  // How often the key has been put since it was made.
constexpr size_t value_field = 5;

uint64_t revision_in(std::string_view key) {
  return __builtin_bswap64(Reader(key).fixed<uint64_t>());
}

// No seal covers these counters. A leader whose flip passed here could hand it on in a snapshot,
// and the two would outvote the sound member.
bool has_possible_counters(const Protobuf& record, uint64_t revision) {
  const uint64_t created = record.numbers[created_field];
  const uint64_t puts = record.numbers[puts_field];
  return record.numbers[revision_field] == revision &&
         (puts == 1 ? created == revision : puts > 1 && created < revision);
}

class DatabaseCheck {
 public:
  Result<> visit(std::string_view bucket, std::string_view key, std::string_view value) {
    if (bucket == "key") return visit_record(key, parse_protobuf(value));
    if (key.size() == revision_key_bytes && key[sizeof(uint64_t)] == '_') {
      return fail(Problem::damaged, "its records are not in their bucket");
    }
    if (bucket == "meta" && key == "scheduledCompactRev") compacted_ = revision_in(value);
    if (bucket == "meta" && key == "finishedCompactRev") finished_ = revision_in(value);
    return {};
  }

  [[nodiscard]] Result<> finish(const std::string& cluster_id) const {
    if (!cluster_id.empty() && !cluster_.empty() && cluster_ != cluster_id) {
      return fail(Problem::conflict, "it belongs to the cluster {}, and this is {}", cluster_,
                  cluster_id);
    }
    if (finished_ > compacted_)
      return fail(Problem::damaged, "it notes a compaction that never began");
    // A compaction under way may have dropped a key's last value, and not yet its removal.
    if (last_stray_removal_ <= compacted_) return {};
    return fail(Problem::damaged, "revision {} removes a key that does not exist",
                last_stray_removal_);
  }

 private:
  Result<> visit_record(std::string_view position, const Protobuf& record) {
    const uint64_t revision = revision_in(position);
    const std::string_view key = record.bytes[key_field];
    const bool is_removal = position.size() == revision_key_bytes + 1 && position.ends_with('t');
    if (record.well_formed && is_removal && record.numbers[revision_field] == 0) {
      if (keys_.erase(checksum(key)) == 0) last_stray_removal_ = revision;
      return {};
    }
    if (!record.well_formed || position.size() != revision_key_bytes ||
        !has_possible_counters(record, revision)) {
      return fail(Problem::damaged, "the record of revision {} is malformed", revision);
    }
    const auto value = unseal_value(key, record.bytes[value_field]);
    if (record.bytes[value_field].empty() || !value) {
      return fail(Problem::damaged, "the record of revision {} does not match its checksum",
                  revision);
    }
    keys_.insert(checksum(key));
    if (key == keys::cluster) cluster_ = *value;
    return {};
  }

  std::unordered_set<uint64_t> keys_;  // Checksums of those that exist at this point.
  std::string cluster_;
  uint64_t last_stray_removal_ = 0;
  uint64_t compacted_ = 0;  // The revision of the last compaction that was begun,
  uint64_t finished_ = 0;   // and of the last that was finished.
};

}  // namespace

Result<> check_database(const std::filesystem::path& file, const std::string& cluster_id) {
  DatabaseCheck check;
  TRY(read_bolt_file(file, std::bind_front(&DatabaseCheck::visit, &check)));
  return check.finish(cluster_id);
}

Result<> check_member_files(const std::filesystem::path& data_dir, const std::string& cluster_id) {
  TRY(check_raft_log(data_dir));
  // etcd creates its database before its log, and may have been killed while it did.
  if (end_of_raft_log(data_dir) == LogPosition{}) return {};
  return check_database(data_dir / "member" / "snap" / "db", cluster_id);
}

}  // namespace patchcensus
