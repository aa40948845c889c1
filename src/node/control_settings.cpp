#include "node/control_settings.h"

#include <algorithm>

namespace patchcensus {
namespace {

// A century stands in for anything longer, which would overflow a count of microseconds.
Duration from_seconds(uint64_t seconds) {
  return std::chrono::seconds(std::min<uint64_t>(seconds, uint64_t{100} * 365 * 24 * 3600));
}

}  // namespace

ControlSettings control_settings(const Config& config) {
  const Settings& settings = config.settings;
  return {.node_name = config.name,
          .control_nodes = static_cast<uint32_t>(config.control.size()),
          .first_admin_token = config.credentials.first_admin_token,
          .import_url_prefixes = settings.import_url_prefixes,
          .max_pending_jobs = settings.max_pending_jobs,
          .max_pending_jobs_per_user = settings.max_pending_jobs_per_user,
          .max_upload_bytes = settings.max_upload_bytes,
          .max_upload_bytes_per_user = settings.max_upload_bytes_per_user,
          .max_map_bytes_per_user = settings.max_map_bytes_per_user,
          .max_trash_bytes_per_user = settings.max_trash_bytes_per_user,
          .max_result_bytes_per_user = settings.max_result_bytes_per_user,
          .max_ledger_percent_per_user = settings.max_ledger_percent_per_user,
          .min_workers = std::max(1U, settings.min_workers),
          .census_slots = settings.census_slots,
          .small_census_slots = settings.small_census_slots,
          .result_expiry = from_seconds(settings.result_expiry_seconds),
          .job_expiry = from_seconds(settings.job_expiry_seconds),
          .trash_expiry = from_seconds(settings.trash_expiry_seconds),
          .collect_every = from_seconds(settings.collect_every_seconds),
          .stall_limit = from_seconds(settings.job_stall_seconds),
          .memory = {settings.task_memory_bytes},
          .request_memory_bytes = settings.request_memory_bytes,
          .take_over_after = std::chrono::milliseconds(settings.take_over_after_ms)};
}

HttpSettings api_settings(const Config& config, size_t node) {
  return {.host = config.listen,
          .port = config.control[node].api_port,
          .certificate = config.tls ? config.credentials.certificate : "",
          .key = config.tls ? config.credentials.key : ""};
}

}  // namespace patchcensus
