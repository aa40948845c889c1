// What each user has used, by the day (journal/usage.md).
//
// A node counts in memory, and every few seconds adds its counts to the day's one record in the
// ledger. That record names each node's last batch, so a batch that is sent again counts once.
#pragma once

#include <mutex>
#include <optional>

#include "base/json.h"
#include "base/loop.h"
#include "control/reply.h"
#include "ledger/records.h"

namespace patchcensus {

struct Context;

class Usage {
 public:
  static constexpr Duration write_after = std::chrono::seconds(10);

  // These two bound the room in the ledger. A day's further users are added up under one name.
  static constexpr uint64_t most_days = 400;
  static constexpr size_t most_users_a_day = 500;
  static constexpr char further_users[] = "(others)";

  explicit Usage(Context& context) : context_(context) {}

  // From any thread.
  void count(const std::string& user, const Used& used);
  void count_computing(const std::string& user, const Json& run);

  void on_poll();

  // Calls `then` once the ledger has all that was counted before, or a write has failed.
  void write_now(std::function<void()> then);

  // The sums over those days, such as "2027-01-31", as the ledger has them.
  void read(const std::string& first_day, const std::string& last_day,
            const Reply<UsedByUser>& reply);

  [[nodiscard]] static std::string day_of(int64_t wall_clock_ms);

 private:
  struct Batch {
    std::string id;
    std::string key;  // Of its day.
    UsedByUser users;
    std::vector<std::function<void()>> waiting;
  };
  struct Reading;

  [[nodiscard]] std::string key_of_today() const;
  void write();
  [[nodiscard]] Transaction adding_batch(const Answer& found) const;
  void end_writing(bool is_written);
  void read_on(const std::shared_ptr<Reading>& reading, const std::string& after);

  Context& context_;
  std::mutex mutex_;
  UsedByUser counted_;  // These two are guarded by the mutex.
  bool is_worth_a_write_ = false;
  std::optional<Batch> batch_;  // Until the ledger is known to have it.
  uint64_t batches_ = 0;
  std::optional<Instant> due_;
  bool is_writing_ = false;
  std::vector<std::function<void()>> waiting_;  // For the next batch.
};

}  // namespace patchcensus
