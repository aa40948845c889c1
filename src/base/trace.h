// What was done for a query, and when: for `--explain`, and for the log of slow queries.
//
// A thread that works for a query records a trace, which travels back with the task's answer.
// Nothing in it can change a result.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace patchcensus {

[[nodiscard]] inline uint64_t wall_clock_microseconds() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<int64_t>(0, std::chrono::duration_cast<std::chrono::microseconds>(now).count());
}

struct TraceStep {
  std::string what;
  std::string node;
  uint64_t start_microseconds = 0;  // By that node's wall clock.
  uint64_t length_microseconds = 0;
  uint64_t reads = 0;  // Of the store, all at once.
  uint64_t bytes = 0;
  uint64_t repeats = 0;  // Of reads that were slow or had failed.
};

// An index has answered for that map, or for a part of it.
struct TraceRoute {
  std::string map_folder;
  std::string route;

  bool operator==(const TraceRoute&) const = default;
};

struct Trace {
  static constexpr size_t most_steps = 48;  // Beyond that, the longest are kept.

  std::vector<TraceStep> steps;
  std::vector<TraceRoute> routes;

  void add(TraceStep step) {
    if (steps.size() < most_steps) return steps.push_back(std::move(step));
    TraceStep& shortest = *std::ranges::min_element(steps, {}, &TraceStep::length_microseconds);
    if (shortest.length_microseconds < step.length_microseconds) shortest = std::move(step);
  }
  void add(const TraceRoute& route) {
    if (std::ranges::count(routes, route) == 0) routes.push_back(route);
  }
  void operator+=(const Trace& other) {
    for (const TraceStep& step : other.steps) add(step);
    for (const TraceRoute& route : other.routes) add(route);
  }
};

// While it lives, it records for the thread that made it.
class Tracing {
 public:
  // `traceparent` is empty, or the header that this thread's reads of a bucket are to carry.
  Tracing(std::string node, std::string traceparent)
      : node_(std::move(node)),
        traceparent_(std::move(traceparent)),
        outer_(std::exchange(current(), this)) {}
  Tracing(const Tracing&) = delete;
  Tracing& operator=(const Tracing&) = delete;
  ~Tracing() { current() = outer_; }

  // Null unless this thread works for a query.
  [[nodiscard]] static Tracing* of_this_thread() { return current(); }

  [[nodiscard]] const std::string& traceparent() const { return traceparent_; }

  // The step began at its `start_microseconds`, and ends now.
  void end_step(TraceStep step) {
    step.node = node_;
    step.length_microseconds =
        std::max(wall_clock_microseconds(), step.start_microseconds) - step.start_microseconds;
    trace.add(std::move(step));
  }

  Trace trace;

 private:
  static Tracing*& current() {
    thread_local Tracing* tracing = nullptr;
    return tracing;
  }

  std::string node_;
  std::string traceparent_;
  Tracing* outer_;
};

// For the reader of an index, on the thread that runs the task. `route` is that index's kind.
inline void note_route(const std::string& map_folder, const std::string& route) {
  if (Tracing* const tracing = Tracing::of_this_thread())
    tracing->trace.add(TraceRoute{map_folder, route});
}

}  // namespace patchcensus
