// All that workers, leads and drivers say to each other. docs/internals/formats.md gives the
// layout.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>

#include "cluster/runner.h"
#include "engine/engine.h"
#include "exec/effort.h"
#include "exec/plan.h"

namespace patchcensus {

// Changes with any format that workers read or write, and with anything that changes an answer or
// a plan. A message of another version is ignored.
inline constexpr uint32_t format_version = 49;

// Names one part of one lead, within the process that the lead runs in.
struct Ticket {
  uint64_t lead = 0;
  uint32_t part = 0;

  bool operator==(const Ticket&) const = default;
};

// What one worker has of the files that it wants of a map (wanted_files.h).
struct MapWarmth {
  uint64_t map = 0;  // The checksum of its folder.
  uint64_t packs_of_map = 0;
  uint64_t first_indexes = 0;
  uint64_t further_indexes = 0;
  // It has the cells and indexes of every shard of which it keeps one of the first so many copies.
  uint32_t whole_copies = all_copies;
  // The shards that it has, whoever owns them now. Zero if the map has too many for a bit each.
  uint64_t shards_with_cells = 0;
  uint64_t shards_with_indexes = 0;  // And cells.
  uint64_t first_copies = 0;         // The shards that it keeps, whether or not it has them yet.

  [[nodiscard]] static uint64_t bit_of(uint32_t shard) { return uint64_t{1} << shard % 64; }

  static constexpr uint32_t all_copies = UINT32_MAX;
  static constexpr uint64_t any_map = 0;  // A worker without a cache is as warm as it will get.
};

// Zero if the worker has not reported on the map with that checksum.
[[nodiscard]] inline uint32_t whole_copies_of(const std::vector<MapWarmth>& warmth, uint64_t map) {
  if (!warmth.empty() && warmth.front().map == MapWarmth::any_map) return MapWarmth::all_copies;
  const auto found = std::ranges::find(warmth, map, &MapWarmth::map);
  return found == warmth.end() ? 0 : found->whole_copies;
}

struct LiveWorker {
  std::string name;
  std::string address;
  uint32_t cores = 1;
  std::vector<uint32_t> seats;  // As in PoolShare.
  std::vector<MapWarmth> warmth;
};

// The pools as they are now. A job's plan has those of when it began.
struct LivePools {
  uint32_t count = 0;           // Zero if it is not known.
  std::vector<uint32_t> empty;  // Ascending.
  std::vector<LiveWorker> workers;

  // Places in `workers`, which must not change once members_of has been called. It does not travel.
  mutable std::map<uint32_t, std::vector<uint32_t>> by_pool;

  [[nodiscard]] const std::vector<uint32_t>& members_of(uint32_t pool) const;

  // `pool` itself if it is alive. When the pools halve, its shards go to the one that this gives.
  [[nodiscard]] uint32_t heir_of(uint32_t pool) const {
    if (empty.size() >= count) return pool;
    pool %= count;
    if (!std::ranges::binary_search(empty, pool)) return pool;
    pool %= static_cast<uint32_t>(count - empty.size());
    for (const uint32_t skipped : empty) pool += skipped <= pool ? 1 : 0;
    return pool;
  }
};

// A branch of so many leaves is all of a query. Its lead also concludes it, and answers with text.
inline constexpr uint32_t all_leaves = UINT32_MAX;

// Whether an order's tasks send few heartbeats (timing.h).
[[nodiscard]] inline bool is_calm(const Order& order, const PlanSettings& plan) {
  return order.form == OrderForm::job && plan.is_busy;
}

struct Task {
  std::string reply_to;
  Ticket ticket;
  Order order;
  PlanSettings plan;
  Branch branch;
  std::string attachment;            // From Workload::attachments.
  std::vector<Lane> reply_lanes;     // For a long answer. If empty, the lane that the task came on.
  bool lacks_body = false;           // Its request and attachment are left out. See TaskBody.
  bool is_spare = false;             // A worker without a free core hands it back.
  LivePools pools;                   // For a branch.
  uint32_t likely_microseconds = 0;  // What the answered leaves of a large query took on average.
  bool has_lost_workers = false;     // One that had it fell silent. See death_note.h.
  uint64_t body_bytes = 0;           // Of its request and attachment, if they come apart.
  uint32_t turn = 0;                 // Where the dealing of its job's leaves begins (dispatcher.h).
  bool is_retry = false;
};

// The parts of a task that a user can make large. A worker asks for them once it has room.
struct TaskBody {
  std::string lead_address;
  Ticket ticket;
  std::string request;
  std::string attachment;
};

// "I hold this task." Sent on taking it, and then as often as timing.h says.
struct Heartbeat {
  std::string worker;
  Ticket ticket;
  uint64_t cells_done = 0;
  std::string waiting_for;
  bool asks = false;  // "Is it still wanted?"
  uint16_t next_in_ms = 0;
  bool is_stalled = false;       // "This task seems to hang; ask another worker too."
  bool lacks_store = false;      // "The store does not answer me, and this task may need it."
  bool is_waiting = false;       // "It waits its turn here, behind leaves that make progress."
  bool shows_life = false;       // "It has computed since my last heartbeat", if not a whole tile.
  bool lacks_body = false;       // "Send me its TaskBody."
  uint64_t stored_bytes = 0;     // As in Effort.
  uint32_t load = 0;             // The worker's leaves of this task's priority (sharing.h).
  bool is_fetching = false;      // "It waits for the store, and takes no core meanwhile."
  uint32_t longest_leaf_ms = 0;  // For how long it has run, or the oldest that runs below it.
};

struct PartAnswer {
  std::string worker;
  Ticket ticket;
  Effort effort;
  std::string bytes;
  uint32_t load = 0;  // As in Heartbeat.
};

struct Failure {
  std::string worker;
  Ticket ticket;
  Error error;
  bool is_final = false;  // A lead has already tried often enough.
};

// "I am leaving; give this to someone else."
struct HandBack {
  std::string worker;
  Ticket ticket;
  bool is_busy = false;  // "I am staying, but have no core for a spare task."
};

// From a lead to a worker: "go on" if it asked, or "that is no longer needed."
struct Decision {
  std::string lead_address;
  Ticket ticket;
  bool is_wanted = false;
  LivePools pools;  // For a branch, whose lead has no other way to know.
};

// Which shards a worker owns: those of some pools out of so many. It starts with none.
struct PoolShare {
  uint32_t pools = 0;
  std::vector<uint32_t> seats;  // The pool of each of its seats (pools.h).

  [[nodiscard]] std::set<uint32_t> own_pools() const { return {seats.begin(), seats.end()}; }
  [[nodiscard]] bool is_sound_for(size_t seat_count) const {
    return seats.size() == seat_count && std::ranges::max(seats) < pools;
  }
  bool operator==(const PoolShare&) const = default;
};

inline constexpr uint32_t max_worker_cores = 1024;

// Another worker, as a member of one pool.
struct Partner {
  uint32_t pool = 0;
  std::string name;
  std::string address;
  uint32_t seats = 1;  // In all pools.
};

// From a worker to the control nodes.
struct Presence {
  std::string name;
  bool leaving = false;
  std::string address;
  uint32_t number = 0;  // Other things being equal, this decides its pools.
  PoolShare share;
  uint64_t news_checksum = 0;  // Of the maps and partners that it was last told of.
  uint32_t cores = 1;
  std::vector<MapWarmth> warmth;
  bool takes_queries = false;  // It is leaving only because the store's folder is away.
};

// From a control node that has just reached a lane, to all workers: "send your presence now."
struct RollCall {};

// From a worker to the control nodes, on its other lanes.
struct LaneLost {
  std::string worker;  // Its name.
  Lane lane = 0;
};

// From a control node to a worker whose presence was out of date.
struct Assignment {
  PoolShare replaces;  // Several control nodes may answer one presence, and only the first counts.
  PoolShare share;
  uint32_t grain_side = 0;
  LiveMaps maps;
  std::vector<Partner> partners;
};

// From a control node to a worker that takes no work. See store/stamps.h.
struct NewestStamp {
  std::string key;
};

// From a worker to the control nodes: "is the object that I put in this folder in your store?"
// See write_check.h.
struct Probe {
  std::string worker;
  std::string folder;
};

// The answer, which is sent only if it is.
struct ProbeFound {
  std::string folder;
};

// From a control node to the others: "this query has killed nodes, so refuse it too."
struct QueryBan {
  std::string query;
  Error error;
};

// A driver combines these two for every presence, and the first seldom changes.
[[nodiscard]] uint64_t checksum_of(const LiveMaps& maps);
[[nodiscard]] uint64_t checksum_of(const std::vector<Partner>& partners);

using Message =
    std::variant<Task, Heartbeat, PartAnswer, Failure, HandBack, Decision, Presence, Assignment,
                 NewestStamp, TaskBody, Probe, ProbeFound, QueryBan, RollCall, LaneLost>;

[[nodiscard]] std::string encode(const Message& message);

// Nothing if it is damaged, or of another format version.
[[nodiscard]] std::optional<Message> decode_message(std::string_view sealed);

}  // namespace patchcensus
