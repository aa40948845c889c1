// Counts what a thread has asked of a cluster's store, for `run.store_reads` and `run.store_bytes`.
#pragma once

#include <cstdint>

namespace patchcensus {

struct StoreReads {
  uint64_t count = 0;  // Objects and ranges. One that had to be repeated counts once.
  uint64_t bytes = 0;
  uint64_t repeats = 0;

  void operator+=(const StoreReads& other) {
    count += other.count;
    bytes += other.bytes;
    repeats += other.repeats;
  }
};

[[nodiscard]] inline StoreReads& store_reads_of_thread() {
  thread_local StoreReads reads;
  return reads;
}

}  // namespace patchcensus
