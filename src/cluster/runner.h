// What a control node asks of the workers. The control node decides which jobs run and records
// their ends in the ledger; a Runner sees one attempt through, whatever happens to workers and
// lanes meanwhile.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/json.h"
#include "base/loop.h"
#include "base/result.h"
#include "exec/order.h"
#include "grid/rect.h"
#include "regions/region_set.h"

namespace patchcensus {

// One of the parts that a job was first cut into.
struct PartRecord {
  Rect rect;
  std::string worker;        // Empty until one has taken it.
  double start_seconds = 0;  // From the start of the attempt.
  double end_seconds = 0;    // Zero until it is done.
  double done = 0;           // From 0 to 1.
  uint64_t tasks = 0;
  uint64_t retries = 0;
};

[[nodiscard]] inline Json to_json(const PartRecord& part) {
  return {{"rect", {part.rect.col, part.rect.row, part.rect.cols, part.rect.rows}},
          {"worker", part.worker},
          {"start", part.start_seconds},
          {"end", part.end_seconds},
          {"done", part.done},
          {"tasks", part.tasks},
          {"retries", part.retries}};
}

struct NewMap {
  std::string folder;
  Rect rect;

  bool operator==(const NewMap&) const = default;
};

// What the workers' caches should hold, and what they may hold.
struct LiveMaps {
  bool is_known = false;       // Not until the control node has read the ledger.
  std::vector<NewMap> newest;  // The maps to load unasked, newest first.

  // The checksums of the folders of all maps that have a name, or that a pending job reads or
  // writes. Ascending.
  std::vector<uint64_t> folders;

  // Whether this key of the store is known to lie below none of those folders.
  [[nodiscard]] bool is_dead(std::string_view key) const {
    for (size_t end = key.find('/'); end != std::string_view::npos; end = key.find('/', end + 1)) {
      if (std::ranges::binary_search(folders, checksum(key.substr(0, end + 1)))) return false;
    }
    return is_known;
  }

  // With this many pools, each owns so few shards that one of equal area may be all sea or all
  // city. A series is cut by area all the same, so that a place's years stay together.
  [[nodiscard]] bool is_cut_by_cost(const std::string& folder, uint32_t pools) const {
    if (pools < 16) return false;
    const auto map = std::ranges::find(newest, folder, &NewMap::folder);
    return map == newest.end() || std::ranges::count(newest, map->rect, &NewMap::rect) < 3;
  }
  bool operator==(const LiveMaps&) const = default;
};

// How much of a map the workers have indexed.
struct Warmth {
  double share = 0;  // Of its packs, those whose first copy is ready. At 1, jobs run at full speed.
  double copies = 0;  // Of each pack, on average.
};

[[nodiscard]] inline tl::unexpected<Error> no_workers_for_a_query() {
  return fail(Problem::unavailable, "No workers are alive; try again when one joins.");
}

// Used from the loop's thread.
class Runner {
 public:
  virtual ~Runner() = default;

  // Calls `done` once, later, unless stopped. An error is final and says why the job must fail:
  // while workers, lanes or the store are merely absent, the runner waits. Problem::overloaded
  // alone is not final: the job may fit in memory with Order::needs_usual_leaves.
  virtual void start(const Order& order, std::function<void(Result<Outcome>)> done) = 0;
  virtual void stop(const std::string& job_id) = 0;

  // From 0 to 1.
  [[nodiscard]] virtual double progress(const std::string& job_id) const = 0;

  // The cells done in all passes so far. Unlike `progress`, it grows with any work at all.
  [[nodiscard]] virtual uint64_t work_done(const std::string& /*job_id*/) const { return 0; }

  // Empty until the job has been cut into parts.
  [[nodiscard]] virtual std::vector<PartRecord> parts(const std::string& job_id) const = 0;

  // What is wrong, such as a store that does not answer. Empty if the job runs or is in a queue.
  [[nodiscard]] virtual std::string waiting_for(const std::string& job_id) const = 0;

  // For how long the store has been refusing this node itself what the job needs next.
  [[nodiscard]] virtual Duration stuck_for(const std::string& /*job_id*/) const { return {}; }

  // For how long this node's own step of the job has given no sign of life (base/pulse.h).
  [[nodiscard]] virtual Duration silent_for(const std::string& /*job_id*/) const { return {}; }

  // For how long the oldest of the job's leaves that have a core has had it.
  [[nodiscard]] virtual Duration longest_leaf_of(const std::string& /*job_id*/) const { return {}; }

  // Whether the lane that this control node runs is out of reach, which hints that the node is
  // dead.
  [[nodiscard]] virtual bool has_lost_lane_of(const std::string& /*node*/) const { return false; }
  [[nodiscard]] virtual std::vector<std::string> control_nodes() const { return {}; }

  virtual void expect_jobs_on(const LiveMaps& /*maps*/) {}

  // Tells the other control nodes of a query that has killed nodes. They get it through `on_ban`.
  virtual void share_ban(const std::string& /*query*/, const Error& /*error*/) {}
  std::function<void(const std::string& query, const Error& error)> on_ban;

  // Told, perhaps often, of a query's piece that only waits for the store.
  std::function<void(const std::string& job_id)> on_store_wait;

  // Told of each folder that a task has given to note_bad_derived.
  std::function<void(const std::string& folder)> on_bad_derived;

  // As the workers last reported it.
  [[nodiscard]] virtual Warmth warmth_of(const std::string& /*map_folder*/) const { return {}; }

  // The polygons that this node has just stored under that key, for a job that may start soon.
  virtual void expect_regions(const std::string& /*key*/,
                              const std::shared_ptr<const RegionSet>& /*set*/) {}

  // Of all the workers heard lately.
  [[nodiscard]] virtual uint32_t cores() const { return live_workers().size(); }
  [[nodiscard]] virtual size_t worker_count() const { return live_workers().size(); }

  // Whether this node hears no worker only because it has just begun to listen.
  [[nodiscard]] virtual bool is_calling_the_roll() const { return false; }

  // Whether it hears no worker, and has lost most of the lanes on which it would.
  [[nodiscard]] virtual bool is_cut_off_from_workers() const { return false; }

  // The names of the workers heard lately, of our own format version.
  [[nodiscard]] virtual std::vector<std::string> live_workers() const = 0;
};

}  // namespace patchcensus
