#include "store/read_through.h"

#include <algorithm>
#include <numeric>

#include "store/round_of_reads.h"

namespace patchcensus {
namespace {

// One connection takes 40 ms for this, so more is quicker in several reads.
constexpr uint64_t most_joined_bytes = 4 << 20;

struct JoinedReads {
  std::vector<StoreRange> reads;
  std::vector<size_t> read_of_range;
};

bool can_join(const StoreRange& read, const StoreRange& next, uint64_t widest_gap_bytes) {
  if (read.key != next.key || std::max(read.size_bytes, next.size_bytes) > most_joined_bytes)
    return false;
  const uint64_t distance = next.offset - read.offset;
  return distance <= read.size_bytes + widest_gap_bytes &&
         distance + next.size_bytes <= most_joined_bytes;
}

JoinedReads join_ranges(std::span<const StoreRange> ranges, std::vector<size_t> wanted,
                        uint64_t widest_gap_bytes) {
  std::ranges::sort(wanted, {},
                    [&](size_t i) { return std::tie(ranges[i].key, ranges[i].offset); });
  JoinedReads joined{.read_of_range = std::vector<size_t>(ranges.size())};
  for (const size_t i : wanted) {
    const StoreRange& range = ranges[i];
    if (joined.reads.empty() || !can_join(joined.reads.back(), range, widest_gap_bytes))
      joined.reads.push_back(range);
    StoreRange& read = joined.reads.back();
    read.size_bytes = std::max(read.size_bytes, range.offset - read.offset + range.size_bytes);
    joined.read_of_range[i] = joined.reads.size() - 1;
  }
  return joined;
}

}  // namespace

std::vector<Result<std::string>> read_through(Store& store, std::span<const StoreRange> ranges,
                                              const RangeCheck& is_sound,
                                              uint64_t widest_gap_bytes) {
  std::vector<Result<std::string>> outcomes(ranges.size());
  std::vector<size_t> missing(ranges.size());
  std::iota(missing.begin(), missing.end(), 0);
  const JoinedReads joined = join_ranges(ranges, missing, widest_gap_bytes);
  const RoundOfReads round(store, joined.reads);
  for (const size_t i : missing) {
    const StoreRange& range = ranges[i];
    const size_t read = joined.read_of_range[i];
    outcomes[i] = round[read].and_then([&](std::string_view all) -> Result<std::string> {
      const uint64_t skipped = range.offset - joined.reads[read].offset;
      const auto bytes = all.substr(std::min<uint64_t>(skipped, all.size()), range.size_bytes);
      if ((range.is_whole() || bytes.size() == range.size_bytes) && is_sound(i, bytes))
        return std::string(bytes);
      return fail(Problem::damaged, "The stored object {} is damaged at byte {}.", range.key,
                  range.offset);
    });
  }
  return outcomes;
}

}  // namespace patchcensus
