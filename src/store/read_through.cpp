#include "store/read_through.h"

#include <algorithm>

#include "base/memo.h"
#include "store/disk_cache.h"
#include "store/round_of_reads.h"

namespace patchcensus {
namespace {

// One connection takes 40 ms for this, so more is quicker in several reads.
constexpr uint64_t most_joined_bytes = 4 << 20;

// What a read takes the processor. By their wait, ranges would push all else out of the memory.
constexpr Duration time_to_fetch(500);
constexpr Duration time_to_read_from_disk(100);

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

struct CachedRange {
  std::string bytes;
};

}  // namespace

std::optional<std::string> RangeCache::find(const StoreRange& range) const {
  const std::string name = name_of_range(range);
  if (const auto kept = memory != nullptr ? memory->find<CachedRange>(name) : nullptr)
    return kept->bytes;
  auto bytes = disk != nullptr ? disk->find_range(range) : std::nullopt;
  if (bytes && memory != nullptr) memory->put(name, CachedRange{*bytes}, time_to_read_from_disk);
  return bytes;
}

void RangeCache::keep(const StoreRange& range, const std::string& bytes) const {
  const std::string name = name_of_range(range);
  const bool is_wanted_again =
      memory == nullptr || memory->count_asking(name + " of the store") > 0;
  if (memory != nullptr) memory->put(name, CachedRange{bytes}, time_to_fetch);
  if (disk != nullptr) disk->put_range(range, bytes, is_wanted_again);
}

std::vector<Result<std::string>> read_through(RangeCache cache, Store& store,
                                              std::span<const StoreRange> ranges,
                                              const RangeCheck& is_sound,
                                              uint64_t widest_gap_bytes) {
  std::vector<Result<std::string>> outcomes(ranges.size());
  std::vector<size_t> missing;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (auto bytes = cache.find(ranges[i]); bytes && is_sound(i, *bytes)) {
      outcomes[i] = std::move(*bytes);
    } else {
      missing.push_back(i);
    }
  }
  if (missing.empty()) return outcomes;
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
    if (outcomes[i]) cache.keep(range, *outcomes[i]);
  }
  return outcomes;
}

std::vector<Result<std::string>> read_through(Store& store, std::span<const StoreRange> ranges,
                                              const RangeCheck& is_sound,
                                              uint64_t widest_gap_bytes) {
  const RangeCache* const own = store.range_cache();
  return read_through(own != nullptr ? *own : RangeCache(), store, ranges, is_sound,
                      widest_gap_bytes);
}

}  // namespace patchcensus
