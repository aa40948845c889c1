#include "raster/files/planned_reads.h"

#include <algorithm>
#include <utility>

namespace patchcensus {
namespace {

thread_local const PlannedReads* current_plan = nullptr;

// A cloud-optimized GeoTIFF has eight bytes between its blocks. A short gap is cheaper to fetch
// than another request is to make.
constexpr uint64_t longest_gap_bytes = 1024;

}  // namespace

PlannedReads::PlannedReads(std::vector<Read> reads)
    : reads_(std::move(reads)), outer_(std::exchange(current_plan, this)) {}

PlannedReads::~PlannedReads() {
  current_plan = outer_;
}

uint64_t PlannedReads::bytes_to_fetch(uint64_t offset, uint64_t most_bytes) {
  if (current_plan == nullptr) return most_bytes;
  const std::vector<Read>& reads = current_plan->reads_;
  auto next = std::ranges::lower_bound(reads, offset, {}, &Read::offset);
  if (next == reads.end() || next->offset != offset) return most_bytes;
  uint64_t bytes = 0;
  for (; next != reads.end(); ++next) {
    const uint64_t start = next->offset - offset;
    if (start > std::min(bytes + longest_gap_bytes, most_bytes)) break;
    if (next->size_bytes > most_bytes - start) break;
    bytes = std::max(bytes, start + next->size_bytes);
  }
  return bytes;
}

}  // namespace patchcensus
