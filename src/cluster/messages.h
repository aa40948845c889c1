// All that workers, leads and drivers say to each other. docs/formats.md gives the layout.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "cluster/plan.h"
#include "cluster/runner.h"

namespace patchcensus {

// Changes with any format that workers read or write, and with anything that changes an answer or
// a plan. The engine keeps each version's queues apart.
inline constexpr uint32_t format_version = 19;

// Names one part of one lead, within the process that the lead runs in.
struct Ticket {
  uint64_t lead = 0;
  uint32_t part = 0;

  bool operator==(const Ticket&) const = default;
};

// It comes from a queue, or as a message to a pool: an offer to whoever has it cached.
struct Task {
  std::string reply_to;
  Ticket ticket;
  Order order;
  PlanSettings plan;
  Branch branch;
  bool is_copy = false;  // Of one published before. It may well be stale, so the worker asks first.
  bool needs_cache = false;  // A worker that lacks it offers it to its pool before fetching it.
};

// "I hold this task." Sent on taking it, and then as often as tempo.h says.
struct Beat {
  std::string worker;
  Ticket ticket;
  uint64_t cells_done = 0;
  std::string waiting_for;
  bool is_bystander = false;  // "If I die now, it may be another job's doing."
  bool asks = false;          // "Is it still wanted?"
  bool offers = false;        // "I would have to fetch it, so prefer anyone else who asks."
  uint16_t next_in_ms = 0;
  bool is_stalled = false;        // "A step of this lead's own seems to hang."
  bool uses_much_memory = false;  // "If I die now, it is most likely for this job's memory."
};

// What an answer cost, with all that went into it.
struct Effort {
  uint64_t cpu_microseconds = 0;
  uint64_t store_bytes = 0;
  uint64_t cache_bytes = 0;
  uint64_t tiles = 0;
  uint64_t tasks = 0;
  uint64_t retries = 0;
  uint64_t largest_answer_bytes = 0;

  void operator+=(const Effort& other);
};

struct PartAnswer {
  std::string worker;
  Ticket ticket;
  Effort effort;
  std::string bytes;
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
};

// From a lead to a worker: "go ahead" if it asked, or "that is no longer needed."
struct Ruling {
  std::string lead_address;
  Ticket ticket;
  bool is_wanted = false;
};

// From a worker to the control nodes.
struct Presence {
  std::string name;
  bool leaving = false;
  uint32_t pool = 0;
  std::string address;
};

// From a control node to a worker: "the next jobs will likely be on this map, so cache your share."
struct Forecast {
  std::string map_folder;
  PlanSettings plan;
  uint32_t spread_ms = 0;  // "Take at least this long over it, to leave the store room for jobs."
};

// From a worker to its pool, with each beat: "a job waits for my reads, so leave the store alone."
struct Fetching {
  uint32_t for_ms = 0;
};

using Message =
    std::variant<Task, Beat, PartAnswer, Failure, HandBack, Ruling, Presence, Forecast, Fetching>;

[[nodiscard]] std::string encode(const Message& message);

// Nothing if it is damaged, or of another format version.
[[nodiscard]] std::optional<Message> decode_message(std::string_view sealed);

}  // namespace patchcensus
