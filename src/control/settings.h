#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/loop.h"
#include "cluster/failure_policy.h"

namespace patchcensus {

struct ControlSettings {
  std::string node_name;  // Unique among the control nodes, and the same after a restart.
  std::string cluster_id;
  uint32_t control_nodes = 1;
  std::string first_admin_token;  // Entered in a new ledger, once.
  // Lets workers read these sources themselves, so that a map need not pass through the user's
  // machine; no gain in time was measured. Off because every user can then read all that lies
  // there, with the workers' rights. Name the places that all users may see. See
  // journal/tile-sets.md and journal/reading-rasters.md.
  std::vector<std::string> import_url_prefixes;
  bool import_uploaded_geotiffs = true;
  // Of the tiles that the page shows beneath a map, with {z}, {x} and {y}. They help users to find
  // their place, which was not measured. Off because the tiles' server learns where they look; turn
  // it on with a server that you trust. No journal entry covers it; see docs/guide/page.md.
  std::string basemap_url;
  std::string basemap_attribution;
  // The sites whose pages may call the API from a browser, which spares a portal its own back end.
  // None by default, so that no page can probe a private network's cluster. Name your portal's,
  // such as "https://maps.example.org". See journal/portal-tokens.md.
  std::vector<std::string> cors_origins;

  uint32_t max_pending_jobs = 4'000;
  uint32_t max_pending_jobs_per_user = 1'000;
  Duration max_queue_time = std::chrono::seconds(10);  // See waiting_clients.h. Zero for no limit.
  // Lets a cluster have no workers at rest. Off because a client would rather hear of an outage at
  // once; turn it on beside an autoscaler. See journal/one-dispatcher.md.
  Duration query_wait_for_workers{};
  uint64_t max_upload_bytes = uint64_t{256} << 30;
  uint64_t max_upload_bytes_per_user = uint64_t{64} << 30;
  uint64_t max_map_bytes_per_user = uint64_t{4} << 40;
  uint64_t max_trash_bytes_per_user = uint64_t{4} << 40;
  uint64_t max_result_bytes_per_user = uint64_t{1} << 40;
  uint32_t max_ledger_percent_per_user = 25;  // See ledger_quota.h.
  uint32_t min_workers = 1;                   // With fewer, jobs wait.

  // A job of so few cells is small even if it covers its whole map. Only tests change this.
  uint64_t tiny_job_cells = uint64_t{1} << 20;

  // How many jobs of each kind this node runs at once. See fair_share.h.
  uint32_t census_slots = 16;
  uint32_t small_census_slots = 16;
  uint32_t import_slots = 2;

  Duration result_expiry = std::chrono::days(30);
  Duration job_expiry = std::chrono::days(90);   // Then the ledger forgets an ended job.
  Duration trash_expiry = std::chrono::days(7);  // What was deleted can be restored this long.
  Duration upload_expiry = std::chrono::days(1);
  Duration collect_every = std::chrono::minutes(1);

  uint32_t store_check_objects = 30;  // In each step of the clock. See check/background_check.h.

  // See indexes/series.h and indexes/index_keeper.h. A core labels so many cells in half a second.
  uint64_t index_min_cells = 250'000'000;  // Zero for no indexes unless a user asks.
  Duration index_pause = std::chrono::seconds(30);
  uint32_t recheck_percent = 1;  // See indexes/rechecks.h.

  // See cluster/failure_policy.h.
  Duration stall_limit = std::chrono::minutes(10);
  MemoryBudget memory;

  uint64_t request_memory_bytes = uint64_t{4} << 30;  // For all the API's requests and answers.

  Duration poll_every = std::chrono::milliseconds(100);
  Duration take_over_after = std::chrono::milliseconds(600);  // Of a node's silence.

  // The ledger's clock advances by this much at a time, and each step starts a collection.
  [[nodiscard]] Duration clock_step() const {
    return std::max<Duration>(std::chrono::milliseconds(250),
                              std::min(collect_every, result_expiry / 4));
  }

  // The clock advances at a poll, so polls must stay much closer together than its steps.
  [[nodiscard]] Duration poll_at_rest_every() const {
    return std::clamp(clock_step() / 10, poll_every, 5 * poll_every);
  }
};

}  // namespace patchcensus
