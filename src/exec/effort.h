#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/trace.h"

namespace patchcensus {

// What an answer cost, with all that went into it.
struct Effort {
  uint64_t cpu_microseconds = 0;
  uint64_t store_bytes = 0;
  uint64_t cache_bytes = 0;
  uint64_t cache_misses = 0;
  uint64_t tiles = 0;
  uint64_t tasks = 0;
  uint64_t retries = 0;
  uint64_t largest_answer_bytes = 0;
  uint64_t stored_bytes = 0;  // The packs that an import wrote.
  uint64_t reused_cells = 0;  // See census/reuse.h.
  uint64_t store_reads = 0;
  uint64_t bytes_of_store_reads = 0;     // Of any object. `store_bytes` counts only maps' cells.
  std::vector<std::string> bad_derived;  // The folders that note_bad_derived was given.
  Trace trace;                           // Of a query.

  void operator+=(const Effort& other);
};

}  // namespace patchcensus
