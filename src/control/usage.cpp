#include "control/usage.h"

#include <cmath>

#include "base/timestamp.h"
#include "control/context.h"
#include "ledger/keys.h"
#include "store/circuit_breaker.h"

namespace patchcensus {
namespace {

constexpr uint32_t days_in_a_page = 16;

// Shorter answers wait for other counts, so that an open page does not keep the ledger writing.
constexpr uint64_t bytes_worth_a_write = 1 << 20;

// A record that cannot be read is given up, as counts must not stop anything.
UsageRecord record_in(const Entry& entry) {
  return decode_record<UsageRecord>(entry).value_or(Stored<UsageRecord>()).record;
}

}  // namespace

struct Usage::Reading {
  std::string last_key;
  Reply<UsedByUser> reply;
  UsedByUser sums;
};

std::string Usage::day_of(int64_t wall_clock_ms) {
  const std::string time = rfc3339(std::max<int64_t>(wall_clock_ms, 0));
  return time.substr(0, time.find('T'));
}

std::string Usage::key_of_today() const {
  return keys::usage + day_of(context_.surroundings.wall_clock_ms());
}

void Usage::count(const std::string& user, const Used& used) {
  const std::lock_guard lock(mutex_);
  Used& sum = counted_[user] += used;
  is_worth_a_write_ |= used.sent_bytes == 0 || sum.sent_bytes >= bytes_worth_a_write;
}

void Usage::count_computing(const std::string& user, const Json& run) {
  count(user, {.core_microseconds =
                   static_cast<uint64_t>(std::llround(run.value("core_seconds", 0.0) * 1e6))});
}

// Without the store and one member, the ledger's reads would have to wait after any write
// (ledger/witnessed.h), and queries with them.
void Usage::on_poll() {
  const Instant now = context_.loop.now();
  if (!due_) {
    const std::lock_guard lock(mutex_);
    if (is_worth_a_write_ || batch_) due_ = now + write_after;
  } else if (now >= *due_ && context_.surroundings.store_silence() < store_silence_limit) {
    write();
  }
}

void Usage::write_now(std::function<void()> then) {
  if (context_.surroundings.refusal_of_changes) return then();
  waiting_.push_back(std::move(then));
  write();
}

void Usage::write() {
  if (std::exchange(is_writing_, true)) return;
  if (!batch_) {
    std::unique_lock lock(mutex_);
    is_worth_a_write_ = false;
    batch_ = {fmt::format("{}-{}", context_.surroundings.life_id, ++batches_), key_of_today(),
              std::exchange(counted_, {}), std::exchange(waiting_, {})};
    lock.unlock();
    if (batch_->users.empty()) return end_writing(true);
  }
  const auto on_written = [this](const Result<Answer>& answer) {
    if (!answer || answer->held) return end_writing(answer.has_value());
    is_writing_ = false;
    write();
  };
  const Read oldest{.key = keys::usage, .prefix = true, .limit = 1, .keys_only = true};
  context_.ledger.transact({.reads = {{.key = batch_->key}, oldest}},
                           [this, on_written](const Result<Answer>& found) {
                             if (!found) return end_writing(false);
                             context_.ledger.transact(adding_batch(*found), on_written);
                           });
}

Transaction Usage::adding_batch(const Answer& found) const {
  const Entry old = found.found.front().empty() ? Entry{batch_->key} : found.found.front().front();
  UsageRecord day = record_in(old);
  if (std::exchange(day.last_batches[context_.settings.node_name], batch_->id) == batch_->id)
    return {.reads = {{.key = keys::cluster}}};
  for (const auto& [user, used] : batch_->users) {
    const bool has_room = day.users.size() < most_users_a_day || day.users.contains(user);
    day.users[has_room ? user : further_users] += used;
  }
  Transaction adding{.conditions = {{old.key, old.revision}},
                     .puts = {{old.key, encode_record(day)}}};
  if (old.revision == absent && found.counts.back() >= most_days) {
    const Entry& oldest = found.found.back().front();
    adding.conditions.push_back({oldest.key, oldest.revision});
    adding.removals.push_back(oldest.key);
  }
  return adding;
}

void Usage::end_writing(bool is_written) {
  is_writing_ = false;
  due_.reset();
  auto served = std::exchange(batch_->waiting, {});
  if (is_written) {
    batch_.reset();
    if (!waiting_.empty()) write();
  } else {
    std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(served));
  }
  for (const auto& then : served) then();
}

void Usage::read(const std::string& first_day, const std::string& last_day,
                 const Reply<UsedByUser>& reply) {
  std::string before_first = keys::usage + first_day;
  --before_first.back();
  read_on(std::make_shared<Reading>(Reading{keys::usage + last_day, reply}), before_first);
}

void Usage::read_on(const std::shared_ptr<Reading>& reading, const std::string& after) {
  const Read page{.key = keys::usage, .prefix = true, .after = after, .limit = days_in_a_page};
  context_.ledger.transact_patiently(
      {.reads = {page}, .may_be_slow = true}, [this, reading](const Result<Answer>& answer) {
        if (!answer) return reading->reply(fail(answer.error()));
        const std::vector<Entry>& days = answer->found.front();
        for (const Entry& day : days) {
          if (day.key > reading->last_key) return reading->reply(reading->sums);
          for (const auto& [user, used] : record_in(day).users) reading->sums[user] += used;
        }
        days.size() < days_in_a_page ? reading->reply(reading->sums)
                                     : read_on(reading, days.back().key);
      });
}

}  // namespace patchcensus
