// Single calls to one etcd member, through the JSON gateway on its client port.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "ledger/key_value.h"
#include "net/base64.h"
#include "net/http_client.h"

namespace patchcensus {

// A place in Raft's log. Of two logs, the one that ends at the greater position holds every
// committed entry that the other holds (Ongaro and Ousterhout 2014, section 5.4.1).
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

struct MemberStatus {
  uint64_t id = 0;
  bool has_leader = false;
  bool learner = false;  // It follows the log but has no vote.
  Revision revision = absent;
  uint64_t committed_index = 0;  // No less than the index of the write that made `revision`.
  LogPosition applied;
  bool leads = false;
  uint64_t leader_id = 0;

  // As in LedgerSpace.
  uint64_t file_bytes = 0;
  uint64_t used_bytes = 0;
  bool space_alarm = false;
};

struct Member {
  uint64_t id = 0;
  std::string name;  // Empty until it has started.
  std::string peer_url;
  bool learner = false;
};

// Two hashes can be compared only if their members had compacted equally far.
struct RecordsHash {
  uint64_t hash = 0;
  Revision compacted = absent;
};

class EtcdGateway {
 public:
  // Short, because etcd silently drops a change of members that meets another.
  static constexpr std::chrono::milliseconds usual_timeout{1'000};

  EtcdGateway(std::string url, TlsFiles tls, std::string peer_url = "", std::string name = "")
      : url_(std::move(url)),
        peer_url_(std::move(peer_url)),
        name_(std::move(name)),
        tls_(std::move(tls)) {}

  // Problem::conflict means that the member refused and did nothing: it has no leader, say.
  // After Problem::unavailable the call may or may not take effect.
  [[nodiscard]] Result<Json> call(std::string_view method, const Json& request,
                                  std::chrono::milliseconds timeout) const;

  // Asked on the port for peers, where a member answers even before it has had a quorum.
  // Requires: the peer URL was given.
  [[nodiscard]] bool is_running(std::chrono::milliseconds timeout = usual_timeout) const;

  // These two tell what this member believes, which may be stale. A host's name may lead to
  // another member for a while. If the member's name was given, the status is then Problem::denied.
  [[nodiscard]] Result<MemberStatus> status(
      std::chrono::milliseconds timeout = usual_timeout) const;
  [[nodiscard]] Result<std::vector<Member>> members() const;

  // The id of the member that gave a call's answer. Zero unless the member's name was given, as an
  // address always leads to the same one.
  [[nodiscard]] uint64_t member_behind_name(const Json& answer) const;

  // Returns the members afterwards.
  [[nodiscard]] Result<std::vector<Member>> add_learner(const std::string& peer_url) const;
  [[nodiscard]] Result<> promote(uint64_t id) const;
  [[nodiscard]] Result<> move(uint64_t id, const std::string& peer_url) const;
  [[nodiscard]] Result<> remove(uint64_t id) const;

  // Succeeds only if a quorum answers this member now. Returns its revision, by which it has
  // applied every write that was committed before the call.
  [[nodiscard]] Result<Revision> reach_quorum() const;

  // Adds an entry to the log, and changes no record.
  [[nodiscard]] Result<> commit_idle_entry() const;

  // Of the records up to `revision`. Requires: the peer URL was given.
  [[nodiscard]] Result<RecordsHash> hash_records(Revision revision,
                                                 std::chrono::milliseconds timeout) const;

  // node/ledger_upkeep.h explains these.
  [[nodiscard]] Result<uint64_t> quota_bytes() const;

  // It rises with each heartbeat while one of the two leads. An error if there have been none.
  [[nodiscard]] Result<double> bytes_received_from(uint64_t member_id) const;
  [[nodiscard]] Result<> compact(Revision revision) const;
  [[nodiscard]] Result<> defragment(std::chrono::milliseconds timeout) const;
  [[nodiscard]] Result<> clear_space_alarms() const;

  [[nodiscard]] const std::string& url() const { return url_; }
  [[nodiscard]] const TlsFiles& tls() const { return tls_; }

 private:
  [[nodiscard]] Result<HttpResponse> send(HttpRequest request,
                                          std::chrono::milliseconds timeout) const;
  [[nodiscard]] Result<> check_identity(uint64_t id, std::chrono::milliseconds timeout) const;
  [[nodiscard]] Result<double> metric(const std::string& name) const;

  std::string url_;
  std::string peer_url_;
  std::string name_;
  TlsFiles tls_;
  std::shared_ptr<std::atomic<uint64_t>> checked_id_ = std::make_shared<std::atomic<uint64_t>>(0);
};

// The gateway writes 64-bit numbers as strings, bytes in base64, and omits what is zero or empty.
[[nodiscard]] uint64_t number_at(const Json& object, const char* name);
[[nodiscard]] std::string bytes_at(const Json& object, const char* name);
[[nodiscard]] const Json& part_at(const Json& object, const char* name);

}  // namespace patchcensus
