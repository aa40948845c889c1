// Tells the file system which bytes a thread is about to read, so that it reads ahead only in
// those.
//
//     file:    | 0 1 2 3 4 5 | 6 7 8 9 10 11 |     A window needs a few blocks from each row of a
//     planned:     1 2           7 8               GeoTIFF. That is two requests, for those alone.
//
// A plan only sets how much is fetched at once. A wrong one costs time, and cannot change a byte.
#pragma once

#include <cstdint>
#include <vector>

namespace patchcensus {

// The plan holds on this thread for as long as the object lives.
class PlannedReads {
 public:
  struct Read {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
  };

  explicit PlannedReads(std::vector<Read> reads);  // Requires: they are sorted by offset.
  ~PlannedReads();
  PlannedReads(const PlannedReads&) = delete;
  PlannedReads& operator=(const PlannedReads&) = delete;

  // How much to fetch for a read at `offset`. If that read was planned, these are the whole reads
  // that follow one another from there and fit in `most_bytes`. Otherwise it is `most_bytes`.
  [[nodiscard]] static uint64_t bytes_to_fetch(uint64_t offset, uint64_t most_bytes);

 private:
  std::vector<Read> reads_;
  const PlannedReads* outer_;
};

}  // namespace patchcensus
