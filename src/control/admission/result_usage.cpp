#include "control/admission/result_usage.h"

#include <set>

#include "census/job.h"
#include "control/store_layout.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration pause_between_folders = std::chrono::milliseconds(5);

// Any other result is too small to be worth a request to the store at once.
bool may_be_large(const JobRecord& record) {
  const auto job = job_from_json(Json::parse(record.request, nullptr, false));
  return job && (job->patches || job->labels || job->has_regions());
}

// Its user has purged it, so it counts for nothing though the collector has yet to remove it.
bool is_given_up(const JobRecord& job) {
  return job.expired && job.due_clock_ms <= job.ended_clock_ms;
}

}  // namespace

void ResultUsage::on_inventory(const std::vector<std::string>& job_ids) {
  const std::set<std::string_view> present(job_ids.begin(), job_ids.end());
  std::erase_if(by_job_, [&](const auto& job) {
    if (present.contains(job.first)) return false;
    bytes_by_user_[job.second.user] -= job.second.bytes;
    return true;
  });
  inventoried_.clear();
  std::ranges::copy_if(job_ids, std::back_inserter(inventoried_),
                       [&](const std::string& id) { return !by_job_.contains(id); });
  measure_next();
}

void ResultUsage::on_commit(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::ended)) continue;
    const auto job = decode_record<JobRecord>({put.key, put.value});
    if (!job) continue;
    if (is_given_up(job->record)) {
      record(job->record.id, {job->record.user, 0});
    } else if (job->record.state == JobState::done && may_be_large(job->record)) {
      just_ended_.push_back(job->record.id);
    }
  }
  measure_next();
}

Result<> ResultUsage::check_room(const std::string& user, const ControlSettings& settings) const {
  const auto used = bytes_by_user_.find(user);
  if (used == bytes_by_user_.end() || used->second < settings.max_result_bytes_per_user) return {};
  return fail(Problem::conflict,
              "Your results hold {} bytes, of {} allowed; give some up with `patchcensus trash "
              "purge JOB`, or ask an admin to raise max_result_bytes_per_user.",
              used->second, settings.max_result_bytes_per_user);
}

// After an error, the next inventory asks again.
void ResultUsage::measure_next() {
  if (is_measuring_ || (just_ended_.empty() && inventoried_.empty())) return;
  is_measuring_ = true;
  const std::string id = just_ended_.empty() ? inventoried_.back() : just_ended_.front();
  just_ended_.empty() ? inventoried_.pop_back() : just_ended_.pop_front();
  offload_for(
      loop_, [this, id] { return measure(id); },
      [this, id](const Result<Usage>& usage) {
        if (usage && !by_job_.contains(id)) record(id, *usage);
        loop_.after(pause_between_folders, [this] {
          is_measuring_ = false;
          measure_next();
        });
      });
}

Result<ResultUsage::Usage> ResultUsage::measure(const std::string& job_id) const {
  TRY_ASSIGN(const auto entry, ledger_.get(keys::ended + job_id));
  if (!entry) return Usage{};
  TRY_ASSIGN(const auto job, decode_record<JobRecord>(*entry));
  Usage usage{job.record.user};
  if (job.record.state != JobState::done || is_given_up(job.record)) return usage;
  TRY_ASSIGN(const auto objects, store_.list(result_folder(job_id, job.record.attempt)));
  for (const ObjectInfo& object : objects) usage.bytes += object.size_bytes;
  return usage;
}

void ResultUsage::record(const std::string& job_id, const Usage& usage) {
  const Usage before = std::exchange(by_job_[job_id], usage);
  bytes_by_user_[before.user] -= before.bytes;
  bytes_by_user_[usage.user] += usage.bytes;
}

}  // namespace patchcensus
