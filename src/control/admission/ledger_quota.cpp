#include "control/admission/ledger_quota.h"

#include <algorithm>

#include "control/context.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

// A job's record stays for as long as its result does, in the trash too.
constexpr std::string_view shorten_expiries =
    "shorten job_expiry_seconds, result_expiry_seconds and trash_expiry_seconds together";

using namespace std::chrono_literals;

constexpr uint64_t counts_to_fill_the_room = 16;

// etcd visits every key that it counts, so a user at the limit must not make it do so all the time.
constexpr Duration least_time_between_refusing_counts = 1s;
constexpr Duration more_time_for_each_record = 20us;

constexpr uint64_t closed_upload_bytes = 1 << 10;
constexpr Duration closed_upload_time = 20min;

constexpr size_t restores_per_window = 32;
constexpr Duration longest_restore_window = 20min;

template <class Record, class Owner>
uint64_t count_owned(const Table<Record>& table, const std::string& user, Owner owner) {
  return std::ranges::count_if(
      table, [&](const auto& entry) { return std::invoke(owner, entry.second.record) == user; });
}

uint64_t legend_bytes(const LiveRecords& live, const std::string& user) {
  uint64_t bytes = 0;
  const auto add = [&](const MapRecord& map) {
    bytes += map.owner == user ? map.legend.size() : 0;
  };
  for (const auto& [name, map] : live.maps) add(map.record);
  for (const auto& [id, item] : live.trash) add(item.record.map);
  return bytes;
}

}  // namespace

void LedgerQuota::prepare(const std::string& user, Reply<> reply) {
  if (!needs_count(user)) return reply({});
  std::vector<Reply<>>& waiting = accounts_[user].waiting;
  waiting.push_back(std::move(reply));
  if (waiting.size() == 1) count(user);
}

bool LedgerQuota::needs_count(const std::string& user) {
  const Account& account = accounts_[user];
  if (!account.counted_at) return true;
  const uint64_t room_bytes = share_bytes() - std::min(share_bytes(), used_bytes(user));
  if (room_bytes >= record_bytes) {
    return account.later_records * record_bytes * counts_to_fill_the_room > room_bytes;
  }
  const auto records = static_cast<int64_t>(account.counted_records);
  return context_.loop.now() - *account.counted_at >
         least_time_between_refusing_counts + records * more_time_for_each_record;
}

void LedgerQuota::count(const std::string& user) {
  Account& account = accounts_[user];
  const uint64_t settled = account.later_records - account.records_in_flight;
  const Read history{.key = keys::history_of(user), .prefix = true, .limit = 1};
  const Read receipts{.key = keys::receipts_of(user), .prefix = true, .limit = 1};
  context_.ledger.transact_patiently(
      {.reads = {history, receipts}, .may_be_batched = true},
      [this, &account, settled](const Result<Answer>& answer) {
        if (answer) {
          account.counted_records = answer->counts.front() + answer->counts.back();
          account.later_records -= settled;
          account.counted_at = context_.loop.now();
        }
        for (const Reply<>& reply : std::exchange(account.waiting, {})) {
          answer ? reply({}) : reply(fail(answer.error()));
        }
      });
}

Result<> LedgerQuota::check(const std::string& user) {
  if (used_bytes(user) + record_bytes <= share_bytes()) return check_ledger();
  const Account& account = accounts_[user];
  return fail(Problem::overloaded,
              "Your {} jobs and changes to names, with your other records, fill your share of the "
              "ledger, which is {} KiB; "
              "wait until old ones expire, or ask an admin to raise max_ledger_percent_per_user or "
              "{}.",
              account.counted_records + account.later_records, share_bytes() >> 10,
              shorten_expiries);
}

bool LedgerQuota::has_room_to_spare(const std::string& user) {
  return 2 * used_bytes(user) < share_bytes();
}

Result<> LedgerQuota::admit_restore(const std::string& user, Duration time_left) {
  const Result<> room = check(user);
  const Duration window = std::min(longest_restore_window, context_.settings.trash_expiry / 4);
  if (room || time_left <= 2 * window + context_.settings.clock_step()) return {};
  const Instant now = context_.loop.now();
  std::deque<Instant>& recent = accounts_[user].restores_without_room;
  while (!recent.empty() && now - recent.front() > window) recent.pop_front();
  if (recent.size() >= restores_per_window) {
    return fail(Problem::overloaded, "{} Until then you can restore {} items in {} seconds.",
                room.error().message, restores_per_window, window / 1s);
  }
  recent.push_back(now);
  return {};
}

Result<> LedgerQuota::check_ledger() const {
  const LedgerSpace space = context_.surroundings.ledger_space();
  if (!space.is_full()) return {};
  return fail(
      Problem::overloaded,
      "The ledger is full, with {} of {} KiB in use, and takes nothing new; try again later, "
      "or ask an admin to raise max_ledger_bytes or {}.",
      space.used_bytes >> 10, space.quota_bytes >> 10, shorten_expiries);
}

void LedgerQuota::begin_record(const std::string& user) {
  ++accounts_[user].later_records;
  ++accounts_[user].records_in_flight;
}

void LedgerQuota::end_record(const std::string& user) {
  --accounts_[user].records_in_flight;
}

void LedgerQuota::add_upload(const std::string& user) {
  accounts_[user].recent_uploads.push_back(context_.loop.now());
}

void LedgerQuota::add_rewrite(const std::string& user, uint64_t bytes) {
  for (uint64_t counted = 0; counted <= bytes; counted += closed_upload_bytes) add_upload(user);
}

uint64_t LedgerQuota::share_bytes() const {
  return context_.surroundings.ledger_space().quota_bytes / 100 *
         context_.settings.max_ledger_percent_per_user;
}

uint64_t LedgerQuota::used_bytes(const std::string& user) {
  Account& account = accounts_[user];
  std::deque<Instant>& uploads = account.recent_uploads;
  while (!uploads.empty() && context_.loop.now() - uploads.front() > closed_upload_time) {
    uploads.pop_front();
  }
  const LiveRecords& live = context_.live();
  const uint64_t records = account.counted_records + account.later_records +
                           count_owned(live.maps, user, &MapRecord::owner) +
                           count_owned(live.region_sets, user, &RegionSetRecord::owner) +
                           count_owned(live.trash, user, &TrashRecord::owner) +
                           count_owned(live.tokens, user, &TokenRecord::user) +
                           count_owned(live.uploads, user, &UploadRecord::user);
  return records * record_bytes + uploads.size() * closed_upload_bytes + legend_bytes(live, user);
}

}  // namespace patchcensus
