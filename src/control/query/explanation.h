// Says where a query's time went: in its answer if it asks to `explain`, and in the log if it was
// slow. docs/operations/monitoring.md names the steps.
#pragma once

#include "base/json.h"
#include "base/loop.h"
#include "base/trace.h"

namespace patchcensus {

// The header for this query's reads of a bucket: the client's trace, with the query's id as the
// parent. Empty unless the client has sent a valid one, as W3C Trace Context defines it.
[[nodiscard]] std::string traceparent_below(std::string_view clients, std::string_view query_id);

class Explanation {
 public:
  void add_own_step(const char* what, Instant start, Instant end);
  void add(const Trace& trace) { traced_ += trace; }
  void operator+=(const Explanation& other);
  void add_route(const std::string& map_folder, const char* route);

  // An order for workers, which was made, had its turn, and has been answered at those times.
  void add_piece(Instant ordered, Instant started, Instant ended, const Trace& trace);

  // Such as "history", or "cells" if nothing else was noted.
  [[nodiscard]] std::string route_of(const std::string& map_folder) const;

  struct Start {
    Instant instant;
    int64_t wall_clock_ms = 0;
  };

  // Sorted by their starts. Other nodes' steps tell what others have asked about, and so are only
  // for admins and the log.
  [[nodiscard]] Json timeline(Start start, bool with_other_nodes) const;

 private:
  Trace own_;  // Its starts are by the loop's clock.
  Trace traced_;
};

// For the log.
[[nodiscard]] std::string timeline_on_one_line(const Json& timeline);

}  // namespace patchcensus
