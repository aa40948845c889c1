#include "control/admission/result_usage.h"

#include "base/json.h"
#include "control/store_layout.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr Duration pause_between_folders = std::chrono::milliseconds(5);

struct Charge {
  std::string user;
  std::string folder;  // Empty if nothing is charged.
};

// An import has a folder in two areas.
std::string id_of(const Suspect& suspect) {
  return suspect.area == maps_area ? suspect.folder() : suspect.id;
}

// The collector does not remove these soon, so nobody must wait for that.
bool is_spared(const Suspect& suspect, const Inventory& inventory) {
  const auto kept = inventory.kept_folders.lower_bound(suspect.folder());
  return inventory.held_folders.contains(suspect.name()) ||
         (kept != inventory.kept_folders.end() && kept->starts_with(suspect.folder()));
}

Result<Charge> charge_for_failure(const Entry& import, const Suspect& map) {
  TRY_ASSIGN(const auto job, decode_record<JobRecord>(import));
  if (job.record.state != JobState::failed) return Charge{};
  return Charge{job.record.user, map.folder()};
}

Result<Charge> charge_for(const Entry& entry) {
  if (entry.key.starts_with(keys::closed)) {
    TRY_ASSIGN(const auto closed, decode_record<ClosedUploadRecord>(entry));
    if (closed.record.user.empty()) return Charge{};
    return Charge{closed.record.user, upload_folder(closed.record.upload_id)};
  }
  TRY_ASSIGN(const auto job, decode_record<JobRecord>(entry));
  if (job.record.state != JobState::done || job.record.is_purged()) return Charge{};
  return Charge{job.record.user, result_folder(job.record.id, job.record.attempt)};
}

}  // namespace

bool may_have_parts(const JobRecord& job) {
  const Json request = Json::parse(job.request, nullptr, false);
  return !job.outputs.empty() || request.contains("region_field") || request.contains("grid") ||
         !job.regions_key.empty();
}

void ResultUsage::on_inventory(const Inventory& inventory) {
  std::set<std::string> present;
  inventoried_.clear();
  for (const Suspect& suspect : inventory.suspects) {
    if (suspect.area == indexes_area) continue;
    if (suspect.area == maps_area && is_spared(suspect, inventory)) continue;
    present.insert(id_of(suspect));
    if (!by_id_.contains(id_of(suspect))) inventoried_.push_back(suspect);
  }
  std::erase_if(by_id_, [&](const auto& entry) {
    if (present.contains(entry.first)) return false;
    record(entry.first, {});
    return true;
  });
  measure_next();
}

void ResultUsage::on_commit(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    if (put.key.starts_with(keys::closed)) {
      const std::string id = put.key.substr(keys::closed.size());
      const auto charge = charge_for({put.key, put.value});
      charge && !charge->folder.empty() ? just_ended_.push_back({uploads_area, id})
                                        : record(id, {});
    }
    if (!put.key.starts_with(keys::ended)) continue;
    const auto job = decode_record<JobRecord>({put.key, put.value});
    if (!job) continue;
    if (job->record.is_purged()) {
      record(job->record.id, {job->record.user, 0});
    } else if (job->record.state == JobState::done && may_have_parts(job->record)) {
      // Any other result is too small to be worth a request to the store at once.
      just_ended_.push_back({results_area, job->record.id});
    } else if (job->record.state == JobState::failed && job->record.kind == JobKind::import) {
      pending_imports_.insert(job->record.id);  // No poll may have seen it.
    }
  }
  measure_next();
}

void ResultUsage::on_poll(const LiveRecords& live) {
  std::erase_if(pending_imports_, [&](const std::string& id) {
    if (live.pending.contains(id)) return false;
    just_ended_.push_back({maps_area, id});
    return true;
  });
  for (const auto& [id, job] : live.pending) {
    if (job.record.kind == JobKind::import) pending_imports_.insert(id);
  }
  measure_next();
  if (std::exchange(purges_seen_, live.purges.revision) == live.purges.revision) return;
  for (const std::string& id : live.purges.record.ids) record(id, {});
}

Result<> ResultUsage::check_room(const std::string& user, const ControlSettings& settings) const {
  const auto used = by_user_.find(user);
  if (used == by_user_.end() || used->second.bytes < settings.max_result_bytes_per_user) return {};
  return fail(Problem::conflict,
              "Your jobs' results and uploads hold {} bytes, of {} allowed; give some up with "
              "`patchcensus trash purge --job JOB`, or ask an admin to raise "
              "max_result_bytes_per_user.",
              used->second.bytes, settings.max_result_bytes_per_user);
}

// An import is stopped at twice the quota, so one such failure does not hold up the next try.
std::string ResultUsage::reason_to_delay_import(const std::string& user,
                                                const ControlSettings& settings) const {
  const auto used = by_user_.find(user);
  const uint64_t bytes = used == by_user_.end() ? 0 : used->second.failed_import_bytes;
  if (bytes / 4 <= settings.max_map_bytes_per_user) return "";
  return fmt::format(
      "Your failed imports hold {} bytes, over four times max_map_bytes_per_user. This one begins "
      "once the collector has removed them.",
      bytes);
}

// After an error, the next inventory asks again.
void ResultUsage::measure_next() {
  if (is_measuring_ || (just_ended_.empty() && inventoried_.empty())) return;
  is_measuring_ = true;
  const Suspect suspect = just_ended_.empty() ? inventoried_.back() : just_ended_.front();
  just_ended_.empty() ? inventoried_.pop_back() : just_ended_.pop_front();
  offload_for(
      loop_, [this, suspect] { return measure(suspect); },
      [this, id = id_of(suspect)](const Result<Usage>& usage) {
        if (usage && !by_id_.contains(id)) record(id, *usage);
        loop_.after(pause_between_folders, [this] {
          is_measuring_ = false;
          measure_next();
        });
      });
}

Result<ResultUsage::Usage> ResultUsage::measure(const Suspect& suspect) const {
  const std::string& prefix = suspect.area == uploads_area ? keys::closed : keys::ended;
  TRY_ASSIGN(const auto entry, ledger_.get(prefix + suspect.id));
  if (!entry) return Usage{};
  const bool is_map = suspect.area == maps_area;
  TRY_ASSIGN(const Charge charge,
             is_map ? charge_for_failure(*entry, suspect) : charge_for(*entry));
  Usage usage{charge.user};
  if (charge.folder.empty()) return usage;
  TRY_ASSIGN(const auto objects, store_.list(charge.folder));
  uint64_t& bytes = is_map ? usage.failed_import_bytes : usage.bytes;
  for (const ObjectInfo& object : objects) bytes += object.size_bytes;
  return usage;
}

void ResultUsage::record(const std::string& id, const Usage& usage) {
  const Usage before = std::exchange(by_id_[id], usage);
  by_user_[before.user].bytes -= before.bytes;
  by_user_[before.user].failed_import_bytes -= before.failed_import_bytes;
  by_user_[usage.user].bytes += usage.bytes;
  by_user_[usage.user].failed_import_bytes += usage.failed_import_bytes;
}

}  // namespace patchcensus
