// Gives each user a share of the ledger, and keeps the last of it for work that must never wait.
//
// Every record is small, because long requests are kept in the store (long_requests.h). So a job is
// charged one fixed size, from its submission until the ledger forgets it, and that covers its
// idempotency key and its places in the lists. So is each map, set of regions, token and upload,
// each item in the trash, and each receipt for a change to a name.
//
// There is no counter to keep right. A user's jobs and receipts are ranges of keys, which etcd
// counts. A node counts them once, and then adds what it admits itself. It counts again when it has
// handed out a sixteenth of the room that was left, which bounds what it can miss of the other
// nodes' jobs.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/ledger_session.h"

namespace patchcensus {

struct Context;

class LedgerQuota {
 public:
  static constexpr uint64_t record_bytes = 4 << 10;

  explicit LedgerQuota(Context& context) : context_(context) {}

  // Replies once check() can be trusted for this user, which is nearly always at once.
  void prepare(const std::string& user, Reply<> reply);

  // Whether the user may add a record. Problem::overloaded if not.
  [[nodiscard]] Result<> check(const std::string& user);

  // Whether over half of the share is free, so that a record which is optional crowds out no job.
  [[nodiscard]] bool has_room_to_spare(const std::string& user);

  // Without room, a user's restores from the trash are only slowed, and no item's time runs out for
  // that. Problem::overloaded if this one must wait.
  [[nodiscard]] Result<> admit_restore(const std::string& user, Duration time_left);

  // Whether anybody may add a record.
  [[nodiscard]] Result<> check_ledger() const;

  // Before a job or a receipt is sent to the ledger, and after the answer, whatever that is.
  void begin_record(const std::string& user);
  void end_record(const std::string& user);

  // An upload leaves a record behind for a while after it is closed.
  void add_upload(const std::string& user);

  // An old version of a record takes room until the ledger is compacted, as a closed upload does.
  void add_rewrite(const std::string& user, uint64_t bytes);

 private:
  struct Account {
    uint64_t counted_records = 0;
    uint64_t later_records = 0;  // Admitted here, and perhaps not in that count.
    uint64_t records_in_flight = 0;
    std::optional<Instant> counted_at;
    std::deque<Instant> recent_uploads;
    std::deque<Instant> restores_without_room;
    std::vector<Reply<>> waiting;  // For the count that is under way.
  };

  [[nodiscard]] uint64_t share_bytes() const;
  [[nodiscard]] uint64_t used_bytes(const std::string& user);
  [[nodiscard]] bool needs_count(const std::string& user);
  void count(const std::string& user);

  Context& context_;
  std::map<std::string, Account> accounts_;
};

}  // namespace patchcensus
